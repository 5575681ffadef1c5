//! A process's incompressible state. It exists only during a move: made from a seed as the process
//! is saved, sent in full, and compared byte for byte as it is restored.

use std::ops::Range;

use driftline_history::{RecordId, Records};
use driftline_node::transfer::{Inflow, Offer, Outflow, PIECES_PER_GO};

/// Small enough to stay in the cache while it is compared.
const BLOCK_BYTES: usize = 4096;

/// A simulated process's ballast, while that is too large to go with the rest of its state.
pub enum InTransit {
    Leaving(Outflow),
    Offered(Offer),
    Coming(Inflow),
}

impl InTransit {
    /// Makes or verifies a few pieces, and says whether to call again without waiting for the tunnel.
    pub fn pump(&mut self, seed: u64) -> Result<bool, String> {
        match self {
            Self::Leaving(outflow) => {
                outflow.pump(|offset, len| Ok(piece(seed, offset..offset + len).into()))
            }
            Self::Offered(_) => Ok(false),
            Self::Coming(inflow) => {
                for _ in 0..PIECES_PER_GO {
                    let Some((offset, bytes)) = inflow.next_piece()? else { return Ok(false) };
                    if bytes != piece(seed, offset..offset + bytes.len()) {
                        return Err(format!(
                            "the state from byte {offset} on is not what was sent"
                        ));
                    }
                }
                Ok(true)
            }
        }
    }
}

/// These bytes of a ballast that is in transit.
fn piece(seed: u64, range: Range<usize>) -> Vec<u8> {
    let (first, skipped) = (range.start / BLOCK_BYTES, range.start % BLOCK_BYTES);
    let mut bytes = vec![0; (skipped + range.len()).next_multiple_of(BLOCK_BYTES)];
    for (block, number) in bytes.chunks_mut(BLOCK_BYTES).zip(first as u64..) {
        Records::new(seed).fill(RecordId(number), block);
    }
    bytes.truncate(skipped + range.len());
    bytes.drain(..skipped);
    bytes
}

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
