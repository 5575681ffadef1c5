//! A process's incompressible state. It exists only during a move: made from a seed as the process
//! is saved, sent whole, and compared byte for byte as it is restored.

use driftline_history::{RecordId, Records};

/// Small enough to stay in the cache while it is compared.
const BLOCK_BYTES: usize = 4096;

pub fn append(seed: u64, len: usize, into: &mut Vec<u8>) {
    let start = into.len();
    into.resize(start + len, 0);
    for (block, number) in into[start..].chunks_mut(BLOCK_BYTES).zip(0..) {
        Records::new(seed).fill(RecordId(number), block);
    }
}

pub fn verify(seed: u64, len: usize, bytes: &[u8]) -> Result<(), String> {
    if bytes.len() != len {
        return Err(format!("{} bytes of state came, but {len} were sent", bytes.len()));
    }
    let mut expected = [0; BLOCK_BYTES];
    for (block, number) in bytes.chunks(BLOCK_BYTES).zip(0..) {
        let expected = &mut expected[..block.len()];
        Records::new(seed).fill(RecordId(number), expected);
        if block != expected {
            return Err(format!("block {number} of the state is not what was sent"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_short_and_foreign_state_is_caught() {
        let mut state = Vec::new();
        append(7, 10_001, &mut state);
        assert_eq!(verify(7, 10_001, &state), Ok(()));
        assert!(verify(8, 10_001, &state).is_err());
        assert!(verify(7, 10_001, &state[..8192]).is_err());
        state[10_000] ^= 1;
        assert!(verify(7, 10_001, &state).is_err());
    }
}
