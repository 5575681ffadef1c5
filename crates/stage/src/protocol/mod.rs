//! What a stage's client, its hosted half and its supervisor tell each other.

pub(crate) mod activity;
pub(crate) mod attributes;
pub mod copying;
pub(crate) mod description;
pub mod group_signals;
pub(crate) mod leash;
pub mod numbered;
pub(crate) mod parcel;
pub(crate) mod plan;
pub(crate) mod tmpdir;
pub(crate) mod usage;
pub(crate) mod view;
