//! What a program may have found out about its processor, and so has chosen its instructions by.

use std::io;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

/// In a virtual machine each question costs an exit.
static HERE: LazyLock<Processor> = LazyLock::new(Processor::ask);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Processor {
    features: [u32; 10],
    /// The parts of the area that `XSAVE` writes, and its size.
    layout: [u32; 3],
}

impl Processor {
    pub fn here() -> Self {
        *HERE
    }

    pub fn check_matched_here(&self) -> io::Result<()> {
        let has_all = self.features.iter().zip(HERE.features).all(|(had, has)| had & !has == 0);
        (has_all && self.layout == HERE.layout)
            .then_some(())
            .ok_or_else(|| io::Error::other("the target has another kind of processor"))
    }

    #[cfg(target_arch = "x86_64")]
    fn ask() -> Self {
        use std::arch::x86_64::__cpuid_count as cpuid;
        let highest = cpuid(0, 0).eax;
        let [basic, extended, more, area, saving, vendors] =
            [(1, 0), (7, 0), (7, 1), (13, 0), (13, 1), (0x8000_0001, 0)].map(|(leaf, part)| {
                let answer = (leaf <= highest || leaf >> 31 == 1).then(|| cpuid(leaf, part));
                answer.map_or([0; 4], |it| [it.eax, it.ebx, it.ecx, it.edx])
            });
        let ([.., one, two], [_, three, four, five], [.., six, seven]) = (basic, extended, vendors);
        Self {
            features: [one, two, three, four, five, six, seven, more[0], more[3], saving[0]],
            layout: [area[0], area[3], area[1]],
        }
    }

    #[cfg(not(target_arch = "x86_64"))]
    fn ask() -> Self {
        Self::default()
    }
}
