//! The emulator's samples, as a series of running totals for each link.

use std::collections::BTreeMap;

use graywire_link::{SwitchId, WireStats};
use graywire_scenario::Link;
use graywire_wire::{Time, Topology};

use crate::Sample;

/// One sample of one direction of a link, with restarts of the chassis taken out.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Totals {
    at: Time,
    last_data_at: Time,
    first_loss_at: Option<Time>,
    pub frames: u64,
    pub bytes: u64,
    pub transit_ns: u64,
    pub data_bytes: u64,
    pub dropped: u64,
    pub queue_drops: u64,
}

#[derive(Debug, Default)]
struct Series {
    totals: Vec<Totals>,
    latest: WireStats,
}

impl Series {
    fn push(&mut self, at: Time, now: WireStats) {
        let restarted = now.frames < self.latest.frames;
        let before = std::mem::replace(&mut self.latest, now);
        let before = if restarted { WireStats::default() } else { before };
        let grown = |count: fn(&WireStats) -> u64| count(&now).saturating_sub(count(&before));
        let last = self.totals.last().copied().unwrap_or_default();
        self.totals.push(Totals {
            at,
            last_data_at: last.last_data_at.max(now.last_data_at),
            first_loss_at: now.first_loss_at,
            frames: last.frames + grown(|wire| wire.frames),
            bytes: last.bytes + grown(|wire| wire.bytes),
            transit_ns: last.transit_ns.saturating_add(grown(|wire| wire.transit_ns)),
            data_bytes: last.data_bytes + grown(|wire| wire.data_bytes),
            dropped: last.dropped + grown(|wire| wire.lost + wire.corrupted + wire.lost_inside),
            queue_drops: last.queue_drops + grown(|wire| wire.queue_drops),
        });
    }

    /// The last sample by `at`, and the first from `at` on; the nearest if there is none.
    fn around(&self, at: Time) -> (Totals, Totals) {
        let (earlier, later) = self.totals.split_at(self.totals.partition_point(|it| it.at <= at));
        let before = earlier.last().copied().unwrap_or_default();
        let after = later.first().filter(|_| before.at < at);
        (before, after.copied().unwrap_or(before))
    }

    fn growth(&self, from: Time, until: Time, count: fn(&Totals) -> u64) -> u64 {
        let estimate = |at: Time| {
            let (before, after) = self.around(at);
            let grown = u128::from(count(&after) - count(&before)) * (at - before.at).as_nanos();
            count(&before)
                + grown.checked_div((after.at - before.at).as_nanos()).unwrap_or(0) as u64
        };
        estimate(until).saturating_sub(estimate(from))
    }
}

/// Each link's two series, up and then down.
#[derive(Debug, Default)]
pub(crate) struct Traffic(BTreeMap<Link, [Series; 2]>);

impl Traffic {
    pub fn new(topology: &Topology, samples: &[Sample]) -> Self {
        let mut samples: Vec<_> = samples.iter().collect();
        samples.sort_by_key(|sample| sample.at);
        let mut traffic = Self::default();
        for Sample { at, switch, ports } in samples {
            for (port, stats) in (0..switch.ports(topology)).zip(ports) {
                let link = Link::at(*switch, port, topology);
                let [up, down] = traffic.0.entry(link).or_default();
                match (switch, link) {
                    (_, Link::Access(_)) => {
                        up.push(*at, stats.inbound);
                        down.push(*at, stats.outbound);
                    }
                    (SwitchId::Leaf(_), _) => up.push(*at, stats.outbound),
                    (SwitchId::Spine(_), _) => down.push(*at, stats.outbound),
                }
            }
        }
        traffic
    }

    /// Every link's final totals, up and then down.
    pub fn finals(&self) -> impl Iterator<Item = (Link, [Totals; 2])> {
        let last = |series: &Series| series.around(Time::NEVER).0;
        self.0.iter().map(move |(&link, ways)| (link, ways.each_ref().map(last)))
    }

    fn ways(&self, link: Link) -> impl Iterator<Item = &Series> {
        self.0.get(&link).into_iter().flatten()
    }

    /// Frames that faults took from `link` between the samples that enclose the two times.
    pub fn dropped(&self, link: Link, from: Time, until: Time) -> u64 {
        let between = |way: &Series| way.around(until).1.dropped - way.around(from).0.dropped;
        self.ways(link).map(between).sum()
    }

    /// When `link` first lost a frame to a fault that began between the two times.
    pub fn first_loss(&self, link: Link, from: Time, until: Time) -> Option<Time> {
        let times = self.ways(link).flat_map(|way| &way.totals).filter_map(|it| it.first_loss_at);
        times.filter(|at| (from..=until).contains(at)).min()
    }

    /// The share of its frames that the worse direction of `link` lost to faults between the two times.
    pub fn loss(&self, link: Link, from: Time, until: Time) -> f64 {
        let loss = |way: &Series| {
            let frames = way.growth(from, until, |it| it.frames).max(1);
            way.growth(from, until, |it| it.dropped) as f64 / frames as f64
        };
        self.ways(link).map(loss).fold(0.0, f64::max)
    }

    /// How much `count` grew on `link`, both ways, taking it to grow evenly between samples.
    pub fn growth(&self, link: Link, from: Time, until: Time, count: fn(&Totals) -> u64) -> u64 {
        self.ways(link).map(|way| way.growth(from, until, count)).sum()
    }

    /// What each direction of `link` carried from the first sample at or after one time to the first
    /// at or after the other. Only the counts of bytes and queue drops are filled in.
    pub fn between_samples(&self, link: Link, from: Time, until: Time) -> Vec<Totals> {
        let between = |way: &Series| {
            let (first, last) = (way.around(from).1, way.around(until).1);
            Totals {
                bytes: last.bytes.saturating_sub(first.bytes),
                data_bytes: last.data_bytes.saturating_sub(first.data_bytes),
                queue_drops: last.queue_drops.saturating_sub(first.queue_drops),
                ..Totals::default()
            }
        };
        self.ways(link).map(between).collect()
    }

    /// The bytes that the job put on each direction of each link between the two times.
    pub fn loads(&self, from: Time, until: Time) -> impl Iterator<Item = (Link, u64)> {
        // A scale model shrinks headers only in the count of all bytes, which also has the tenants'.
        let load = move |way: &Series| {
            way.growth(from, until, |it| it.data_bytes).min(way.growth(from, until, |it| it.bytes))
        };
        self.0.iter().flat_map(move |(&link, ways)| ways.each_ref().map(|way| (link, load(way))))
    }

    /// A time between the two at which payload was seen to enter `link`.
    pub fn payload_between(&self, link: Link, from: Time, until: Time) -> Option<Time> {
        let times = self.ways(link).flat_map(|way| &way.totals).map(|it| it.last_data_at);
        times.filter(|&at| from < at && at < until).min()
    }
}
