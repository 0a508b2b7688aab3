//! What callers of a whole job of engines see.

mod arbiter;
mod arbiter_fuzz;
mod calls;
mod costs;
mod count_fuzz;
mod counting;
mod doubles;
mod evidence;
mod failures;
mod fencing;
mod forks;
mod harness;
mod inheritance;
mod joins;
mod lateness;
mod majority;
mod majority_fuzz;
mod message_fuzz;
mod messages;
mod nics;
mod probes;
mod rails;
mod rivals;
mod settling;
mod shrinks;
mod succession;
