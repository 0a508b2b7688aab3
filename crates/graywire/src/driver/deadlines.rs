//! What the open requests' deadlines ask of the driver, which unlike the engine knows that work takes time.
//!
//! A large result takes a while to copy out, so the engine is given a deadline that is earlier by that much. And once
//! a request is in its settling margin, turns must be short enough to keep its timers even on a starved machine.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_engine::{Buffers, Done, Error, Request, Ticket, settling_margin};
use graywire_plan::Collective;
use graywire_wire::Time;
use rustc_hash::FxHashMap;

use crate::shm::mapping::is_resident;

/// A smaller result is copied in less than a turn.
const LEAST_COUNTED_BYTES: usize = 1 << 20;
/// What a busy core can be counted on to copy in a second, to pages that are there and to those that have to be faulted in.
const RESIDENT_RATE: f64 = 2e9;
const FRESH_RATE: f64 = 5e8;

#[derive(Default)]
pub struct Deadlines {
    open: FxHashMap<Ticket, OpenRequest>,
    margins: BTreeSet<(Time, Ticket)>,
    /// How long it would take to copy out all the open collectives. They may commit together.
    copy_time: Duration,
}

pub struct OpenRequest {
    /// The deadline that the engine is to keep.
    pub deadline: Duration,
    given: Duration,
    margin_at: Time,
    copy_time: Duration,
}

impl Deadlines {
    pub fn allow_for(
        &self,
        request: &mut Request,
        called_at: Time,
        given: Duration,
    ) -> OpenRequest {
        let (copy_time, reserve) = match request {
            Request::Collective(call, buffers) => {
                let is_swapped =
                    call.collective == Collective::AllReduce && buffers.as_shared().is_some();
                let copy_time =
                    if is_swapped { Duration::ZERO } else { time_to_fill(&mut **buffers) };
                let ahead = if buffers.lengths()[1] == 0 { Duration::ZERO } else { self.copy_time };
                // The engine leaves a tenth of the margin unused anyway.
                (copy_time, (ahead + copy_time).saturating_sub(settling_margin(given) / 10))
            }
            Request::Receive { buffers, .. } => (Duration::ZERO, time_to_fill(&mut **buffers)),
            _ => (Duration::ZERO, Duration::ZERO),
        };
        // A result takes longer to come than to copy, so if it has come in half the time, the rest is enough.
        let deadline = given - reserve.min(given / 2);
        let margin_at = called_at + (deadline - settling_margin(deadline));
        OpenRequest { deadline, given, margin_at, copy_time }
    }

    pub fn add(&mut self, ticket: Ticket, request: OpenRequest) {
        self.margins.insert((request.margin_at, ticket));
        self.copy_time += request.copy_time;
        self.open.insert(ticket, request);
    }

    /// Forgets a request that has ended. Its error speaks of the deadline that its caller gave.
    pub fn remove(&mut self, ticket: Ticket, result: &mut Result<Done, Error>) {
        let Some(request) = self.open.remove(&ticket) else { return };
        self.margins.remove(&(request.margin_at, ticket));
        self.copy_time -= request.copy_time;
        if *result == Err(Error::TimedOut(request.deadline)) {
            *result = Err(Error::TimedOut(request.given));
        }
    }

    /// When the first open request's margin begins, or began.
    pub fn first_margin(&self) -> Time {
        self.margins.first().map_or(Time::NEVER, |&(at, _)| at)
    }
}

fn time_to_fill(buffers: &mut dyn Buffers) -> Duration {
    if buffers.lengths()[1] < LEAST_COUNTED_BYTES {
        return Duration::ZERO;
    }
    // To ask for a shared buffer's output might make it copy itself.
    let output = if buffers.as_shared().is_some() { buffers.input() } else { buffers.output() };
    let samples = [1, 3, 5].map(|sixths| &output[output.len() / 6 * sixths]);
    let rate = if samples.into_iter().all(is_resident) { RESIDENT_RATE } else { FRESH_RATE };
    Duration::from_secs_f64(output.len() as f64 / rate)
}

#[test]
fn results_that_are_long_to_copy_bring_the_deadline_forward() {
    use graywire_engine::Call;
    let (mut deadlines, given) = (Deadlines::default(), Duration::from_secs(6));
    let mut add = |ticket, output: Vec<u8>| {
        let (collective, elements) = (Collective::Broadcast(0), output.len());
        let (dtype, op, sum) = (crate::Dtype::U8, crate::Op::Sum, crate::SumMode::Exact);
        let call = Call { collective, elements, dtype, op, sum, step: None };
        let mut request = Request::Collective(call, Box::new(output));
        let open = deadlines.allow_for(&mut request, Time::ZERO, given);
        let millis = open.deadline.as_millis();
        deadlines.add(Ticket(ticket), open);
        millis
    };
    assert_eq!(add(0, vec![1; 40_000_000]), 6000);
    assert_eq!(add(1, vec![0; 500_000_000]), 5005);
    assert_eq!(add(2, vec![1]), 5005);
    assert_eq!(add(3, vec![0; 2_000_000_000]), 3000);
    let mut result = Err(Error::TimedOut(given / 2));
    deadlines.remove(Ticket(3), &mut result);
    assert_eq!(result, Err(Error::TimedOut(given)));
}
