//! What switches stream by gNMI, and the tables that describe them.

use std::time::Duration;

use graywire_detect::DetectorTuning;
use graywire_gnmi::{Batch, Counter, HostCounts, Leaf, Neighbour, Rack, Settings, TICK};

use crate::job::{RATE, TOPOLOGY};
use crate::tape::Tape;

fn settings() -> Settings {
    Settings::new(Duration::from_secs(1), Default::default())
}

/// Two switches send any notifications and any counts, and a host gives any answers.
pub fn gnmi(input: &[u8]) {
    use Counter::*;
    let (mut tape, mut now, mut settings) = (Tape(input), Duration::ZERO, settings());
    for (switch, far) in [(0, "s1"), (1, "s0")] {
        let (address, name) = (format!("127.0.0.1:{switch}"), format!("s{switch}"));
        settings.add_switch(&address, Some(&name)).expect("it is sound");
        for (port, far) in [("e0", far), ("e1", "host")] {
            let far = Neighbour { name: far.into(), interface: port.into(), agent: far.into() };
            settings.ports.insert((switch, port.into()), far);
        }
    }
    settings.lag = Duration::from_secs(tape.pick(&[0, 3]));
    let tuning = DetectorTuning::new(&TOPOLOGY, TICK, RATE, Duration::ZERO, 1500, 0);
    let mut rack = Rack::new(settings, tuning);
    let number = |tape: &mut Tape<'_>| (tape.word() as i16 as u64).rotate_left(tape.byte().into());
    while !tape.0.is_empty() {
        now += Duration::from_millis(tape.pick(&[0, 40, 500, 1000, 60_000]));
        let how = tape.byte();
        let batch = if how & 2 == 0 {
            let length = tape.word();
            Batch::decode(tape.bytes(length))
        } else {
            let counter = tape.pick(&[InUnicast, OutUnicast, InFcs, InErrors, OutDiscards]);
            let (port, value) = (tape.pick(&["e0", "e1"]).into(), number(&mut tape));
            let stamp_ns = if how < 224 { now.as_nanos() as u64 } else { number(&mut tape) } as i64;
            Some(Batch { stamp_ns, leaves: vec![Leaf::Count { port, counter, value }] })
        };
        batch.into_iter().for_each(|it| rack.handle_batch(usize::from(how & 1), it, now));
        while let Some(place) = rack.poll_question(now) {
            let [sent, received] = [(); 2].map(|()| [number(&mut tape), tape.byte().into()]);
            let counts = HostCounts { sent, received: Some(received), is_current: how & 4 == 0 };
            rack.handle_host(place, counts, now, now);
        }
        rack.tick(now);
    }
}

/// A list of switches and then, after a zero byte, their port map.
pub fn port_map(input: &[u8]) {
    let (mut settings, file) = (settings(), tempfile::NamedTempFile::new().expect("a file"));
    let readers = [Settings::read_switches, Settings::read_ports];
    for (text, read) in input.splitn(2, |&it| it == 0).zip(readers) {
        std::fs::write(&file, text).expect("room for the file");
        let _ = read(&mut settings, file.path());
    }
    let is_plain = |it: char| it.is_ascii_graphic() && it != '"' || " \n".contains(it);
    assert!(settings.to_string().chars().all(is_plain), "a name could forge a log's line");
}
