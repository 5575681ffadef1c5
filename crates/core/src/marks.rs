//! Counts of notable paths: metrics for operators, and proof for tests that the rare ones ran.

macro_rules! marks {
    ($($mark:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Mark { $($mark,)* }

        impl Mark {
            pub const ALL: &[Self] = &[$(Self::$mark,)*];

            pub fn name(self) -> &'static str {
                match self { $(Self::$mark => stringify!($mark),)* }
            }
        }
    };
}

marks! {
    LinkReset,
    PeerSuspected,
    PeerLost,
    PeerReleased,
    Pushed,
    Redirected,
    AskedAfter,
    QuestionHeld,
    SeatForwarded,
    ParcelReaddressed,
    DirectoryLookup,
    DirectoryFound,
    FrameParked,
    StaleEpochIgnored,
    ReferenceLost,
    SeatLost,
    StragglerServed,
    WriteRepeated,
    WriteDeclined,
    WriteFromReserve,
    WriteWithdrawn,
    WriteUnknown,
    ClaimRepeated,
    WakeUnanswered,
    GrantRejoined,
    GrantSetAside,
    ParcelDelivered,
    ParcelDropped,
    CycleCollected,
    InboxTicked,
    WaitStirred,
    DepartureLookedOver,
    MirrorSeeded,
    MirrorReplaced,
    StandbySeeded,
    StandbyDemoted,
    ThirdCopyMade,
    Overdrawn,
    QuestionRenewed,
    QuestionRefused,
    Swapped,
    Unshared,
    HolderWon,
    HolderDeposed,
    HolderGaveUp,
    StandbyWon,
    StandbyLost,
    MoveCompleted,
    MoveRefused,
    MoveRepeated,
    SourceAsked,
    SourceWon,
    TargetAsked,
    TargetWon,
    TargetYielded,
    SourceGaveWay,
    DeskMessage,
    DeskReplaced,
    ConnectionGranted,
    ConnectionRefused,
    ConnectionClaimTurnedDown,
    OutboxRetired,
    Drained,
}

#[derive(Clone, Debug)]
pub struct Marks([u64; Mark::ALL.len()]);

impl Default for Marks {
    fn default() -> Self {
        Self([0; Mark::ALL.len()])
    }
}

impl Marks {
    pub fn count(&self, mark: Mark) -> u64 {
        self.0[mark as usize]
    }

    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, more)| *count += more);
    }

    pub(crate) fn hit(&mut self, mark: Mark) {
        self.0[mark as usize] += 1;
    }
}
