//! Whom the [progress probe](super::progress_probe) asks, and how often.
//!
//! A small communicator asks along its tree of votes, at a steady pace. That tree is wide, so that
//! calls commit in few hops. A communicator that is large enough for [relays](crate::relays) asks
//! along a narrow tree instead, and less often the longer a call has waited.

use graywire_plan::Member;
use graywire_wire::Time;

use crate::group::executor::PendingCall;
use crate::group::membership::Membership;
use crate::intervals::{OVERDUE_FRACTION, question_interval};
use crate::outcome::Tree;

/// The most servers under one server, in the narrow tree.
const FAN_OUT: u32 = 4;
/// Each pause between questions is this many times as long as the call has waited.
const BACK_OFF: u32 = 3;

pub(super) fn neighbours(membership: &Membership) -> Vec<Member> {
    match membership.has_relays() {
        true => {
            Tree::with_fan_out(&membership.layout, membership.me, FAN_OUT).neighbours().collect()
        }
        false => membership.tree().neighbours().collect(),
    }
}

/// When to ask about `call`, if the last question was `asked_at`.
pub(super) fn next_question(membership: &Membership, call: &PendingCall, asked_at: Time) -> Time {
    let last = asked_at.max(call.called_at);
    let steady = last + question_interval(call.deadline);
    if !membership.has_relays() {
        return steady;
    }
    let (waited, overdue) = (last - call.called_at, call.deadline / OVERDUE_FRACTION);
    let pause = if waited < overdue { (BACK_OFF * waited).min(overdue - waited) } else { overdue };
    steady.max(last + pause)
}
