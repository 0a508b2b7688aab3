//! The parsers that need no job around them.

use std::time::Duration;

use graywire::Settings;
use graywire::control::{Overview, Question, Vitals};
use graywire_join::directory::Directory;
use graywire_join::membership::JobMembership;
use graywire_join::roster::Roster;
use graywire_judge::History;
use graywire_scenario::{Limits, Options, Scenario};
use graywire_sum::{
    Dtype, Op, Operand, Packing, Reduction, SumMode, compress, expand, expanded_bytes,
};
use graywire_wire::datagram::{Envelope, Gaps};
use graywire_wire::{Frame, frame};

use crate::forge;
use crate::tape::Tape;

/// A datagram, and the frames in it with their checksums made right.
pub fn datagram(input: &[u8]) {
    let mut gaps = Gaps::default();
    for (envelope, frames) in input.chunks(64).chain([input]).filter_map(Envelope::open) {
        gaps.admit(&envelope, frames.clone().count() as u32);
        for mut bytes in frames.map(<[u8]>::to_vec) {
            let is_sound = forge::checksum(&mut bytes).is_some() || bytes == frame::MINI_PROBE;
            let train = frame::train(&bytes);
            frame::mark_congested(&mut bytes);
            assert_eq!(Frame::parse(&bytes).is_some(), is_sound);
            frame::set_train(&mut bytes, train);
        }
    }
}

/// A real partial sum and a compressed piece, altered. Anyone on the path can do that, if payload is not authenticated.
pub fn partial(input: &[u8]) {
    let mut tape = Tape(input);
    let reduction = Reduction {
        dtype: tape.pick(&[Dtype::F32, Dtype::F64, Dtype::Bf16, Dtype::F16, Dtype::I32]),
        op: tape.pick(&[Op::Sum, Op::Avg]),
        mode: SumMode::Exact,
        ranks: 3,
    };
    let elements = tape.word() % 1100;
    let packing = [Packing::Plain, Packing::Quick, Packing::Tight][elements % 3];
    let bytes = elements * reduction.dtype.bytes();
    let [a, b] = [(); 2].map(|()| {
        let count = tape.byte().into();
        let pattern = tape.bytes(count).iter().chain(&[0x3c]);
        pattern.copied().cycle().take(bytes).collect::<Vec<_>>()
    });
    let combine = |operands: &[Operand<'_>]| {
        let mut out = vec![0; reduction.combine(packing, operands, elements, &mut []).ok()?];
        loop {
            let length = reduction.combine(packing, operands, elements, &mut out).ok()?;
            let fits = length <= out.len();
            out.resize(length, 0);
            if fits {
                return Some(out);
            }
        }
    };
    let mut partial = combine(&[Operand::Raw(&a), Operand::Raw(&b)]).expect("they are plain");
    let mut compressed = vec![0; 2 * bytes + 8];
    let length = compress(reduction.dtype, &a, &mut compressed);
    compressed.truncate(length.unwrap_or(0));
    let expanded = |compressed: &[u8]| {
        let mut out = vec![0; expanded_bytes(compressed).ok()?];
        expand(compressed, &mut out).is_ok().then_some(out)
    };
    assert!(expanded(&compressed).as_ref() == length.and(Some(&a)));
    while !tape.0.is_empty() {
        Tape(tape.0).alter(&mut compressed);
        tape.alter(&mut partial);
    }
    expanded(&compressed);
    let operands = [Operand::Partial(&partial), Operand::Raw(&a)];
    combine(&operands);
    let _ = reduction.finish(&operands, &mut vec![0; bytes]);
    let _ = reduction.finish(&operands[..1], &mut vec![0; bytes]);
}

/// A scenario file, in which the lines that begin with `#!` are also given to `--set`.
pub fn scenario(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let set = text.lines().filter_map(|line| line.strip_prefix("#!"));
    let limits = Limits { ports: 128, memory_bytes: 1 << 36, machines: 1 };
    let options = Options {
        seed: None,
        set: set.map(Into::into).collect(),
        limits: input.len().is_multiple_of(2).then_some(limits),
    };
    match Scenario::parse(&text, &options) {
        Ok(scenario) => drop((scenario.twin(), scenario.network(), scenario.floor_ms())),
        Err(error) => drop(error.to_string()),
    }
}

/// A history file, read and judged.
pub fn history(input: &[u8]) {
    let mut history = History::default();
    // Judging a real but vast all-reduce rightly takes as long as making its inputs.
    let is_vast = |entry: &graywire_judge::Entry| {
        matches!(entry.act, graywire_judge::Act::Called { problem, .. }
            if problem.elements.saturating_mul(problem.ranks as usize) > 1 << 18)
    };
    if history.read(input).is_ok() && !history.entries.iter().any(is_vast) {
        let findings = graywire_judge::check(&history, Duration::from_millis(100));
        drop((findings.exactness(), findings.agreement()));
        graywire_judge::overtakings(&history);
    }
}

/// The bodies of the control endpoint's questions and answers.
pub fn control(input: &[u8]) {
    let _ = postcard::from_bytes::<Question>(input);
    let _ = postcard::from_bytes::<Vitals>(input);
    let _ = postcard::from_bytes::<Overview>(input);
}

/// The list of a job's ranks, and its first entry. What is read of it is written back alike.
pub fn roster(input: &[u8]) {
    Roster::follows(input, &[graywire_join::BUILD.as_bytes(), b"\n", input].concat());
    let Ok(membership) = JobMembership::parse(input) else { return };
    drop((membership.network(), membership.layout(), Directory::of(&membership)));
    assert!(membership.contacts().all(|it| it.workers.iter().all(|on| on.len() == it.nics.len())));
    let written = postcard::to_allocvec(&membership).expect("it is plain");
    let again = JobMembership::parse(&written).expect("it was just written");
    assert!(membership.contacts().eq(again.contacts()) && membership.hosts().eq(again.hosts()));
}

/// A rank's environment, one `NAME=value` a line.
pub fn settings(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    let pairs = || text.lines().filter_map(|line| line.split_once('='));
    let lookup = |name: &str| Some(pairs().find(|pair| pair.0 == name)?.1.into());
    if let Ok(settings) = Settings::from_lookup(lookup) {
        settings.to_env();
    }
}

/// A request to a metrics port. It is judged by its first 8 KB at the latest.
pub fn scrape(input: &[u8]) {
    use graywire_exporter::Request;
    Request::parse(input);
    let endless = Vec::from_iter(input.iter().chain(b"A").copied().cycle().take(8 << 10));
    assert_ne!(Request::parse(&endless), Request::Incomplete);
}

/// A stranger's side of a liveness connection.
pub fn liveness(input: &[u8]) {
    let _ = graywire::fuzz::liveness(input);
}

/// A neighbour's offer of shared memory.
pub fn offer(input: &[u8]) {
    let _ = graywire::fuzz::offer(input);
}

/// Datagrams for `graywire doctor`.
pub fn doctor(input: &[u8]) {
    let _ = graywire::fuzz::doctor(input);
}

/// A report's file, drawn as a page.
pub fn report(input: &[u8]) {
    if let Ok(report) = serde_json::from_slice(input) {
        assert!(!graywire_console::page::html(&report).contains("<hostile"));
        assert!(!graywire_console::page::svg(&report).contains("<hostile"));
    }
}

/// A flight record, made into a trace.
pub fn flight(input: &[u8]) {
    if let Ok(record) = serde_json::from_slice(input) {
        graywire_console::trace::merge(&[record]);
    }
}
