//! Tests the checker: each good history passes, and the same history with one promise broken fails
//! for that reason.

mod bytes;
mod connections;
mod excuses;
mod facts;
mod failures;
mod gaps;
mod give_up;
mod limits;
mod moves;
mod script;
mod sharing;
mod strictness;
mod tracing;
