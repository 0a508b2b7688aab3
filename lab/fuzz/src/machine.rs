//! What the ranks of a machine tell each other of their links.

use std::time::Duration;

use graywire::fuzz::election::{Election, Message, News, Post};
use graywire_engine::{Detection, Policy};
use graywire_wire::{Time, Verdict, VerdictSource};

use crate::job;
use crate::tape::Tape;

/// Two other ranks send any messages, and what the election makes of them goes to a real prober.
pub fn machine(input: &[u8]) {
    let (mut tape, mut now) = (Tape(input), Time::ZERO);
    let mut engine = job::engine(0, Policy { detection: Detection::Host, ..Policy::default() });
    let claim = engine.carrier(0).prober().expect("hosts probe").claim(now);
    let own = Post { device: 0, claim, is_on_duty: true, words: Default::default() };
    let notice =
        postcard::to_allocvec(&Message::Notice((2, 0, 0), vec![own])).expect("it is plain");
    let mut election = Election::new((1, 0, 0), vec![own]);
    while !tape.0.is_empty() {
        now = now + Duration::from_millis(tape.pick(&[1, 20, 3000]));
        let (peer, count) = (tape.pick(&[0, 1]), usize::from(tape.byte() % 64));
        let packet =
            if count == 0 { tape.perhaps_altered(&notice) } else { tape.bytes(count).into() };
        match postcard::from_bytes(&packet) {
            Ok(message) => election.handle_message(now, peer, message),
            Err(_) if count == 1 => election.handle_lapse(peer),
            Err(_) => election.handle_exit(peer),
        }
        election.advance(now);
        while election.poll_message(now).is_some() {}
        while let Some((index, news)) = election.poll_news() {
            let prober = engine.carrier(index).prober().expect("hosts probe");
            match news {
                News::Clues(clues) => prober.handle_clues(now, clues),
                News::Duty(is_on_duty) => engine.carrier(index).set_duty(now, is_on_duty),
                News::Words(words) => {
                    prober.adopt(words.0[0].version, words.0[0].fault);
                    for (it, judge) in
                        words.0.iter().zip([VerdictSource::Host, VerdictSource::Operator])
                    {
                        let (version, fault) = (it.version, it.fault);
                        engine.handle_machine_verdict(
                            now,
                            Verdict { link: 0, judge, version, fault },
                        );
                    }
                }
                News::Claim(_) | News::Late | News::Spare(_) => unreachable!("no election says so"),
            }
        }
        engine.advance(now);
        while engine.poll_frame(now, 0, &mut [0; 2048]).is_some() {}
    }
}
