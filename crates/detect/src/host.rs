//! The host's end of an access link.

use core::time::Duration;

use graywire_wire::{Frame, FrameKind, Key, Rank, Rate, Time, Topology, Verdict, VerdictSource};

use crate::lease::HostLease;
use crate::notice::{self, NoticeEntry, NoticePosition};
use crate::{
    DetectorTuning, LinkAuth, LinkEnd, ReportFields, Sample, Scoreboard, SpareCapacity, Timestamp,
};

/// A leaf has at most this many ports, so this many of its verdicts can wait to be polled.
const INBOX: usize = 128;

/// What a NIC knows of its link.
#[derive(Clone, Copy, Debug)]
pub struct HostPortConfig {
    /// The rank that owns the NIC.
    pub rank: Rank,
    /// How many processes held this rank before this one.
    pub incarnation: u32,
    /// The fabric.
    pub topology: Topology,
    /// The job's key.
    pub key: Key,
    /// The link's speed.
    pub rate: Rate,
    /// The link's delay, one way.
    pub delay: Duration,
    /// The payload of a full frame.
    pub frame_bytes: usize,
}

impl HostPortConfig {
    fn seal(&self, (leaf, port): (u32, u32)) -> LinkAuth<'_> {
        LinkAuth { key: &self.key, leaf, port, at_leaf: false }
    }
}

/// The host's end of an access link: it counts, reports, probes, and hears the leaf's notices.
///
/// The leaf judges the link. The host only holds a *lease*: if it hears next to nothing from the leaf, which may
/// be dead and unable to say so, it takes its own link out of service.
#[derive(Debug)]
pub struct HostPort {
    config: HostPortConfig,
    attachment: (u32, u32),
    tuning: DetectorTuning,
    end: LinkEnd,
    /// Only while the leaf's frames come out of order.
    scoreboard: Option<Scoreboard>,
    ticks: u32,
    arrived_at: Option<Time>,
    last_tick: Time,
    next_tick: Time,
    /// Until when probes have the link. Those that go ahead of waiting traffic take at most half of it.
    probed_until: Time,
    /// How far ahead of the wire probes may run, and so the most that they delay payload which comes next.
    /// It is enough for a tick's routine probes to go in one batch.
    probe_lead: Duration,
    /// How far the leaf's notices have been read.
    read: NoticePosition,
    /// Verdicts that are yet to be polled, by port, and which ports have one.
    inbox: [Option<(u32, NoticeEntry)>; INBOX],
    unpolled: u128,
    lease: HostLease,
    /// What has arrived since the lease was renewed, and how much renews it without a report.
    unreported_bytes: usize,
    busy_bytes: usize,
}

impl HostPort {
    /// A port that has seen nothing yet.
    pub fn new(config: HostPortConfig, now: Time) -> Self {
        let HostPortConfig { topology, rate, delay, frame_bytes, .. } = config;
        let tuning = DetectorTuning::new(
            &topology,
            DetectorTuning::tick_for(rate),
            rate,
            delay,
            frame_bytes,
            0,
        );
        let full_bytes = usize::from(tuning.full_frames) * tuning.full_bytes;
        let small_bytes = usize::from(tuning.evidence_frames) * tuning.small_bytes();
        Self {
            config,
            attachment: topology.attachment(config.rank),
            tuning,
            end: LinkEnd::default(),
            scoreboard: None,
            ticks: 0,
            arrived_at: None,
            last_tick: now,
            next_tick: now + tuning.tick,
            probed_until: now,
            probe_lead: rate.time_for(full_bytes + 3 * small_bytes).max(tuning.tick / 16),
            read: NoticePosition::default(),
            inbox: [None; INBOX],
            unpolled: 0,
            lease: HostLease::default(),
            unreported_bytes: 0,
            busy_bytes: rate.bytes_in(tuning.tick / 2),
        }
    }

    /// Counts a frame that some other layer put on the link.
    #[inline]
    pub fn count_sent(&mut self, _now: Time, frame_length: usize) {
        self.end.count_sent(frame_length, &self.tuning);
    }

    /// Counts frames that crossed the link but found no room in the host.
    pub fn count_missed(&mut self, frames: u32) {
        self.end.count_missed(frames);
        self.scoreboard.iter_mut().for_each(|it| it.count_missed(frames));
    }

    /// Takes the PHY's word on the carrier.
    pub fn handle_carrier(&mut self, _now: Time, up: bool) {
        self.lease.handle_carrier(up, &self.tuning);
    }

    /// Learns that what carries the emulated link is held up, so the leaf's silence says nothing.
    pub fn handle_stall(&mut self) {
        self.lease.excuse();
    }

    /// Learns when the kernel received the frames that follow, so that the time for which they waited in the
    /// host is not taken for the link's. A driver must say so of all frames or of none.
    pub fn handle_arrival(&mut self, at: Time) {
        self.arrived_at = Some(at);
    }

    /// Counts any valid frame that arrived, and acts on those that are meant for this layer.
    #[inline]
    pub fn handle_frame(&mut self, now: Time, frame: &Frame<'_>) {
        // A stray frame may be the one in a hundred that gets through. But reports wait behind a long queue.
        self.unreported_bytes += if frame.is_keepalive() { 0 } else { frame.length() };
        if self.unreported_bytes >= self.busy_bytes {
            self.renew_lease(self.end.has_heard());
        }
        self.end.count_received(frame, &self.tuning);
        if let Some(scoreboard) = &mut self.scoreboard {
            scoreboard.handle_frame(frame, &self.end);
        }
        match frame.kind {
            FrameKind::Report => self.handle_report(now, frame),
            FrameKind::Notice => self.handle_notice(frame),
            _ => {}
        }
    }

    /// Writes and counts the next report or probe. Full-size probes are made only if the link is
    /// `spare`. Call it after all waiting input, and before each frame of any other layer.
    #[inline]
    pub fn poll_frame(&mut self, now: Time, spare: bool, out: &mut [u8]) -> Option<usize> {
        if now >= self.next_tick {
            self.tick(now);
        }
        let length = if self.end.owes_report() {
            let (boot, piggyback) = (self.config.incarnation, self.read.to_piggyback());
            let mut own = ReportFields {
                boot,
                piggyback,
                time: Timestamp::new(now, false),
                ..ReportFields::default()
            };
            self.scoreboard.iter().for_each(|it| it.amend(&mut own, &self.tuning));
            self.end.write_report(&own, &self.config.seal(self.attachment), out)
        } else {
            let room = match (now + self.probe_lead >= self.probed_until, spare) {
                (false, _) => SpareCapacity::None,
                (true, false) => SpareCapacity::Small,
                (true, true) => SpareCapacity::Spare,
            };
            self.end.poll_probe(room, &self.tuning, out)?
        };
        let share = if spare { 1 } else { 2 };
        self.probed_until = self.probed_until.max(now) + self.tuning.rate.time_for(share * length);
        Some(length)
    }

    /// The next verdict: the leaf's on any of its links, or this host's on a leaf that fell silent.
    pub fn poll_verdict(&mut self) -> Option<Verdict> {
        if let Some((change, fault)) = self.lease.poll_change() {
            return Some(Verdict {
                link: self.config.rank,
                judge: VerdictSource::Host,
                version: notice::version(self.config.incarnation, change),
                fault,
            });
        }
        let port = self.unpolled.trailing_zeros();
        let (boot, entry) = self.inbox.get_mut(port as usize)?.take()?;
        self.unpolled &= !(1 << port);
        Some(entry.verdict(&self.config.topology, self.attachment.0, boot))
    }

    /// Writes and counts a broadcast of another host's `verdict` on its own link, and returns its length.
    pub fn write_broadcast(&mut self, verdict: Verdict, out: &mut [u8]) -> usize {
        let HostPortConfig { key, topology, .. } = &self.config;
        let length = notice::write_host_broadcast(verdict, key, topology, out);
        self.end.count_sent(length, &self.tuning);
        length
    }

    /// The verdicts in another leaf's broadcast. There are none in a forged one.
    pub fn read_broadcast<'f>(&self, frame: &Frame<'f>) -> impl Iterator<Item = Verdict> + use<'f> {
        notice::read_broadcast(frame, &self.config.key, self.config.topology).into_iter().flatten()
    }

    /// When `poll_frame` next has something to do, if the link stays `spare` or not.
    #[inline]
    pub fn next_wake(&self, spare: bool) -> Time {
        if self.end.wants(SpareCapacity::None) {
            Time::ZERO
        } else if self.end.wants(if spare { SpareCapacity::Spare } else { SpareCapacity::Small }) {
            self.next_tick.min(self.probed_until - self.probe_lead / 2)
        } else {
            self.next_tick
        }
    }

    fn tick(&mut self, now: Time) {
        if now - self.last_tick > 2 * self.tuning.tick {
            self.lease.note_overload();
        }
        // Late, so that it is the leaf's report and not the timer that normally starts a tick.
        (self.last_tick, self.next_tick) = (now, now + self.tuning.tick * 5 / 4);
        self.end.tick(&self.tuning);
        self.lease.tick(&self.tuning);
        self.ticks = self.ticks.wrapping_add(1);
        match (self.end.wants_scoreboard(), &mut self.scoreboard) {
            (false, place) => *place = None,
            (true, Some(scoreboard)) => scoreboard.tick(self.ticks, &self.tuning),
            (true, place) => *place = Some(Scoreboard::default()),
        }
    }

    fn renew_lease(&mut self, met_before: bool) {
        self.unreported_bytes = 0;
        self.lease.renew(met_before);
    }

    fn handle_report(&mut self, now: Time, frame: &Frame<'_>) {
        let met_before = self.end.has_heard();
        let seal = self.config.seal(self.attachment);
        let arrival = Timestamp::new(self.arrived_at.unwrap_or(now), false);
        let Some(heard) = self.end.handle_report(arrival, frame, self.config.incarnation, &seal)
        else {
            return;
        };
        self.scoreboard.iter_mut().for_each(|it| it.handle_report(&heard));
        let is_nearly_dead = |it: Sample| i64::from(it.lost) * 8 > i64::from(it.frames) * 7;
        if !heard.inbound.is_some_and(|(all, _)| is_nearly_dead(all)) {
            self.renew_lease(met_before);
        }
        // An earlier holder of this rank may have left a verdict standing.
        if heard.restarted && self.config.incarnation > 0 {
            self.lease.speak_up();
        }
        // Ticking on the leaf's report saves a wake-up at each end.
        if now - self.last_tick >= self.tuning.tick * 7 / 8 {
            self.next_tick = now;
        }
    }

    fn handle_notice(&mut self, frame: &Frame<'_>) {
        let Some((after, entries)) = notice::read(frame, &self.config.seal(self.attachment)) else {
            return;
        };
        let boot = after.boot;
        self.read = self.read.max(NoticePosition { boot, change: 0 });
        if after > self.read {
            // One before it was lost. The leaf will go back to that.
            return;
        }
        let host_ports = self.config.topology.host_ports(self.attachment.0).min(INBOX as u32);
        for entry in entries {
            let place = NoticePosition { boot, change: entry.change };
            if place > self.read && u32::from(entry.port) < host_ports {
                self.read = place;
                self.inbox[usize::from(entry.port)] = Some((boot, entry));
                self.unpolled |= 1 << entry.port;
            }
        }
        self.end.report_now();
    }
}
