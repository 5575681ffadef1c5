//! The cells that `lab/audit/cells.py` describes.

pub const CELL: usize = 16;

/// A write: its lane, its number and how many cells it has.
pub type Write = [u32; 3];

pub fn payload([lane, number, total]: Write) -> Vec<u8> {
    (0..total).flat_map(|index| [lane, number, index, total]).flat_map(u32::to_ne_bytes).collect()
}

/// Takes the whole cells from `data`, as runs `[lane, number, first, count]`. `None` if it is corrupt.
pub fn take_runs(data: &mut Vec<u8>) -> Option<Vec<[u32; 4]>> {
    let rest = data.split_off(data.len() / CELL * CELL);
    let whole = std::mem::replace(data, rest);
    let (mut runs, mut expected) = (Vec::<[u32; 4]>::new(), None);
    for cell in whole.as_chunks::<4>().0.as_chunks::<4>().0 {
        let [lane, number, index, total] = cell.map(u32::from_ne_bytes);
        if index >= total || expected.is_some_and(|it| it != [lane, number, index, total]) {
            return None;
        }
        match runs.last_mut().filter(|_| expected.is_some()) {
            Some(run) => run[3] += 1,
            None => runs.push([lane, number, index, 1]),
        }
        expected = (index + 1 < total).then_some([lane, number, index + 1, total]);
    }
    Some(runs)
}
