//! C strings that are put together without allocating.

use core::ffi::c_char;

/// It is always followed by a zero.
pub struct Text<const ROOM: usize> {
    bytes: [u8; ROOM],
    size: usize,
}

impl<const ROOM: usize> Text<ROOM> {
    pub const EMPTY: Self = Self { bytes: [0; ROOM], size: 0 };

    pub fn get(&self) -> &[u8] {
        self.bytes.get(..self.size).unwrap_or_default()
    }

    pub fn as_ptr(&self) -> *const c_char {
        self.bytes.as_ptr().cast()
    }

    pub fn push(&mut self, more: &[u8]) -> Option<&mut Self> {
        self.push_with(|room| {
            room.get_mut(..more.len())?.copy_from_slice(more);
            Some(more.len())
        })
    }

    pub fn push_number(&mut self, number: u64) -> Option<&mut Self> {
        for place in (0..=number.checked_ilog10().unwrap_or(0)).rev() {
            self.push(&[b'0' + (number.checked_div(10_u64.pow(place))? % 10) as u8])?;
        }
        Some(self)
    }

    /// `fill` says how much of the room it has used.
    pub fn push_with(
        &mut self,
        fill: impl FnOnce(&mut [u8]) -> Option<usize>,
    ) -> Option<&mut Self> {
        self.size += fill(self.bytes[..ROOM - 1].get_mut(self.size..)?)?;
        Some(self)
    }
}
