//! The shape of a world, and how its network, arbiter and drivers behave when nothing is wrong.

use std::ops::RangeInclusive;

use driftline_core::{Limits, Overlap};

use crate::time::{MS, Micros, SECOND};

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    /// The zone of each machine.
    pub zones: Vec<u32>,
    pub limits: Limits,
    pub conditions: Conditions,
    /// Draws node ids, and with them every placement. Otherwise the `n`th node to start has id `n`.
    pub random_ids: bool,
    /// Faults will be few, short and far apart, so that no loss of any kind is excused.
    pub lossless: bool,
}

#[derive(Clone, Debug)]
pub struct Conditions {
    /// One way, for one packet.
    pub latency: RangeInclusive<Micros>,
    /// The share of packets that take a `hiccup` instead.
    pub hiccups: f32,
    pub hiccup: RangeInclusive<Micros>,
    /// Direct links are channels, as in the daemon. Otherwise all take TCP, as where UDP is blocked.
    pub channels: bool,
    /// The share of datagrams that are lost.
    pub datagram_loss: f32,
    /// A frame with more payload than this is large, and may be overtaken.
    pub large_bytes: usize,
    /// How much longer a large frame takes.
    pub large_delay: RangeInclusive<Micros>,
    /// A longer frame stops after so many bytes on a channel, until its receiver has room for it.
    pub unasked_bytes: usize,
    /// Each host's room for such frames.
    pub room_bytes: usize,
    /// Sends every frame and sign through its encoding.
    pub encode: bool,
    /// How long a main loop takes over each frame. With zero no node is ever behind, and all calls are admitted at once.
    pub frame_cost: Micros,
    /// How late a tick may be.
    pub tick_lag: Micros,
    /// How long saving or restoring a process takes.
    pub checkpoint: RangeInclusive<Micros>,
    /// The share of saves and restores that fail.
    pub checkpoint_failures: f32,
    /// Moves take these in turn.
    pub overlaps: &'static [Overlap],
    /// The most that a process's state is padded by.
    pub state_bytes: usize,
    /// How long a node that the arbiter does not hear stays in the roster.
    pub lease: Micros,
    /// When the first era ends.
    pub first_era: Micros,
}

impl Setup {
    /// `machines` in a zone each, on a network that always takes a millisecond.
    pub fn plain(machines: usize) -> Self {
        Self {
            seed: 0,
            zones: (0..).take(machines).collect(),
            limits: Limits::default(),
            conditions: Conditions::default(),
            random_ids: false,
            lossless: false,
        }
    }
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            latency: MS..=MS,
            hiccups: 0.0,
            hiccup: MS..=MS,
            channels: true,
            datagram_loss: 0.0,
            large_bytes: 64 << 10,
            large_delay: MS..=MS,
            unasked_bytes: 144 << 10,
            room_bytes: 64 << 20,
            encode: true,
            frame_cost: 0,
            tick_lag: 0,
            checkpoint: MS..=MS,
            checkpoint_failures: 0.0,
            overlaps: &[Overlap::None],
            state_bytes: 0,
            lease: 10 * SECOND,
            first_era: 60 * SECOND,
        }
    }
}
