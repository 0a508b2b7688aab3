//! What callers of a whole job of engines see.

mod calls;
mod failures;
mod harness;
mod settling;
