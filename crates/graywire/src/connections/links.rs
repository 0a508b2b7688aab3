//! Judges a process's links from what all its sessions have seen. It opens no socket and reads no clock.
//!
//! The evidence is the transport's count of its own frames, which a [`LinkJudge`] scores. Payload gives
//! that for nothing. Probes add to it while a link is in doubt or out of service, and are all the evidence
//! where payload goes by RDMA: a stall or a port's counters are only a reason to send them.
//!
//! A path has two links. So a link is probed toward up to three servers, its *witnesses*, and is blamed
//! only if more than one of them bears that out. With one witness, both ends blame themselves.

use std::sync::Arc;
use std::time::Duration;

use graywire_detect::Finding;
use graywire_nic::LinkJudge;
use graywire_transport::FrameCounts;
use graywire_wire::{Direction, LinkFault, Symptom, Time};

use super::session::Session;

/// The judge's own tick.
const TICK: Duration = Duration::from_millis(8);
/// A review looks at every session, so with thousands of them it is made less often.
const TIME_A_SESSION: Duration = Duration::from_micros(8);
const WITNESSES: usize = 3;
/// The probes for each witness in a tick of a test. At 0.5% a verdict takes some six ticks of them.
const TEST_FRAMES: u32 = 512;
/// Those for all witnesses while a link is out. They clear it within its shortest hold-down.
const TRIAL_FRAMES: u32 = 32;
/// A quarter as many go for so long after a loss, which is enough to show the next.
const LOSSY_FOR: Duration = Duration::from_millis(250);
/// A gap is seen only when a later frame comes, which may be after its sender's timeout.
const OVERFLOW_SHOWS_WITHIN: Duration = Duration::from_millis(100);
/// What a suspicion that rests on no lost frame is tested with. They miss 0.5% once in 20,000 times.
const HUNCH_FRAMES: u32 = 1024;
/// A test ends after so many with no new loss, which at 0.5% happens once in 30,000 times. A full
/// queue drops dozens of frames at once, and to make up for each would take 400.
const QUIET_FRAMES: u32 = 2048;
/// Tests may send so many at once, and earn so many more in each tick.
const BUDGET_FRAMES: u32 = 32_768;
const EARNED_FRAMES: u32 = 16;
/// A port's losses are tested if it counts one for every so many bytes, which is 0.05% of its packets.
const BYTES_PER_LOSS: u64 = 2000 * 4096;

/// A change in what this process holds of one of its links.
#[derive(Debug)]
pub(super) struct Ruling {
    pub link: usize,
    pub fault: Option<LinkFault>,
    /// The one witness, if the fault may as well be at its end.
    pub peer: Option<Arc<str>>,
}

#[derive(Clone, Default)]
struct Link {
    hunch_frames: u32,
    /// How many more probes its open case may have, unless another frame is lost.
    quiet_frames: u32,
    /// Whether it was out of service as this review began.
    was_out: bool,
    lost_at: Time,
    /// Until when the frames that fail to come down it may have been dropped by this process's own socket.
    excused_until: Time,
    /// Its RDMA port's losses, and this process's bytes by it, when the first last grew.
    port: (u64, u64),
}

pub(super) struct Links {
    judge: LinkJudge,
    links: Vec<Link>,
    /// Verdicts that the judge has been given, and so will not yield.
    deaths: Vec<(usize, Option<LinkFault>)>,
    budget_frames: u32,
    reviewed_at: Time,
    interval: Duration,
    /// When the next review is due, which is never while nothing moves.
    pub wake: Time,
}

impl Links {
    pub fn new(count: usize) -> Self {
        let (judge, links) = (LinkJudge::new(count), vec![Link::default(); count]);
        let (reviewed_at, interval, wake) = (Time::ZERO, TICK, Time::NEVER);
        Self {
            judge,
            links,
            deaths: Vec::new(),
            budget_frames: BUDGET_FRAMES,
            reviewed_at,
            interval,
            wake,
        }
    }

    /// Learns that something has been sent or received. A lone link has nothing to be left for.
    pub fn stir(&mut self, now: Time) {
        if self.links.len() > 1 {
            self.wake = self.wake.min(now + self.interval);
        }
    }

    /// Tests a link, though no frame has been lost on it.
    pub fn suspect(&mut self, link: usize) {
        self.links[link].hunch_frames = HUNCH_FRAMES;
    }

    /// Takes the running totals of an RDMA port's losses, and of this process's bytes by it.
    pub fn handle_port(&mut self, link: usize, losses: u64, bytes: u64) {
        let (earlier_losses, earlier_bytes) = self.links[link].port;
        if losses > earlier_losses {
            self.links[link].port = (losses, bytes);
            let most_bytes = (losses - earlier_losses).saturating_mul(BYTES_PER_LOSS);
            (1..=most_bytes).contains(&(bytes - earlier_bytes)).then(|| self.suspect(link));
        }
    }

    /// Learns that a socket on this link has dropped frames, since this process was paused or busy.
    pub fn handle_overflow(&mut self, now: Time, link: usize) {
        self.links[link].excused_until = now + OVERFLOW_SHOWS_WITHIN;
    }

    pub fn handle_carrier_loss(&mut self, link: usize) {
        self.judge.fail(link, Finding::dead(Symptom::NoCarrier, Direction::Both));
    }

    /// Takes the machine's verdict for its own, and returns what it then holds. It could never
    /// clear a link of what it cannot measure, such as slowness.
    pub fn adopt(&mut self, link: usize, fault: Option<LinkFault>) -> Option<LinkFault> {
        self.judge.adopt(link, fault.filter(|it| it.symptom.is_failure()));
        self.judge.fault(link)
    }

    /// Takes the sessions' counts, orders their probes, and returns what has changed.
    pub fn review(&mut self, now: Time, sessions: &mut [&mut Session]) -> Vec<Ruling> {
        let ticks = (now - std::mem::replace(&mut self.reviewed_at, now)).div_duration_f32(TICK);
        let earned = (ticks * EARNED_FRAMES as f32) as u32;
        self.budget_frames = self.budget_frames.saturating_add(earned).min(BUDGET_FRAMES);
        self.wake = Time::NEVER;
        self.interval = TICK.max(TIME_A_SESSION * sessions.len() as u32);
        sessions.iter_mut().for_each(|it| it.count_misses(now));
        (0..self.links.len()).for_each(|link| self.review_link(now, link, sessions));
        let mut rulings = Vec::new();
        while let Some((link, fault)) = self.deaths.pop().or_else(|| self.judge.poll(now)) {
            let is_certain = fault.is_none_or(|it| it.symptom == Symptom::NoCarrier);
            let peer = match witnesses(link, sessions)[..] {
                [only] if !is_certain => Some(&mut sessions[only]),
                _ => None,
            };
            let peer = peer.zip(fault).map(|(session, fault)| {
                (!self.links[link].was_out).then(|| session.share_blame(now, link, fault));
                session.route.peer.clone()
            });
            rulings.push(Ruling { link, fault, peer });
        }
        rulings
    }

    fn review_link(&mut self, now: Time, link: usize, sessions: &mut [&mut Session]) {
        let fault = self.judge.fault(link);
        let is_out = fault.is_some();
        self.links[link].was_out = is_out;
        let (mut is_silent, mut has_losses, mut blame) = (false, false, None);
        for session in sessions.iter_mut() {
            // A far link that has been blamed explains the path. But it may be a lone witness's.
            let (server, counts) = (session.server(), is_out || session.is_witness_for(link));
            while let Some(it) = session.poll_counts(link) {
                let is_excused =
                    it.direction == Direction::Down && now < self.links[link].excused_until;
                if counts
                    && !is_excused
                    && let Some(counts) = as_evidence(it.counts, fault)
                {
                    has_losses |= counts.lost > 0;
                    self.judge.count(now, link, server, it.direction, counts);
                }
            }
            let probed = session.report_probes(now, link);
            let Link { hunch_frames, quiet_frames, .. } = &mut self.links[link];
            *quiet_frames = quiet_frames.saturating_sub(probed);
            *hunch_frames = hunch_frames.saturating_sub(probed);
            self.budget_frames = self.budget_frames.saturating_sub(if is_out { 0 } else { probed });
            let rail = &mut session.rails[link];
            (is_silent, blame) =
                (is_silent || counts && rail.is_silent(), blame.or(rail.blame.take()));
        }
        if has_losses {
            (self.links[link].lost_at, self.links[link].quiet_frames) = (now, QUIET_FRAMES);
        }
        let Link { hunch_frames, quiet_frames, .. } = self.links[link];
        let is_tested = self.judge.is_suspect(link) && quiet_frames > 0 || hunch_frames > 0;
        if !(is_out || is_silent || is_tested || blame.is_some()) {
            return;
        }
        let witnesses = witnesses(link, sessions);
        match (blame, &witnesses[..]) {
            (_, []) => return self.links[link].hunch_frames = 0,
            (Some(finding), [_]) if !is_out => self.judge.fail(link, finding),
            (Some(_), _) => self.suspect(link),
            (None, _) => {}
        }
        // The judge must know that there is a second opinion to wait for.
        for &at in witnesses.iter().filter(|_| has_losses) {
            for way in [Direction::Up, Direction::Down] {
                self.judge.count(now, link, sessions[at].server(), way, FrameCounts::default());
            }
        }
        let dead = witnesses.iter().filter(|&&at| sessions[at].rails[link].is_dead());
        if dead.count() >= witnesses.len().min(2) {
            let finding = Finding::dead(Symptom::Silent, Direction::Both);
            // The judge would take this for no news of a link that had lost a tenth.
            if let Some(lossy) = fault.filter(|it| it.symptom == Symptom::Lossy) {
                self.judge.adopt(link, Some(finding.with_hold(lossy.hold_ms)));
                self.deaths.push((link, self.judge.fault(link)));
            }
            self.judge.fail(link, finding);
        }
        let frames = match is_out {
            true if now < self.links[link].lost_at + LOSSY_FOR => {
                (TRIAL_FRAMES / 4).div_ceil(witnesses.len() as u32)
            }
            true => TRIAL_FRAMES.div_ceil(witnesses.len() as u32),
            false if is_tested => TEST_FRAMES.min(self.budget_frames / witnesses.len() as u32),
            false => 0,
        };
        for at in witnesses {
            sessions[at].probe(link, frames.max(is_silent.into()));
        }
        self.stir(now);
    }
}

/// What a dead link has lost is counted only once it works again, in a few long runs. Each frame of
/// those would take 400 more to make up for.
fn as_evidence(counts: FrameCounts, fault: Option<LinkFault>) -> Option<FrameCounts> {
    match fault.filter(|it| counts.lost > 0 && it.symptom != Symptom::Lossy) {
        Some(it) if it.loss_ppm == 1_000_000 => None,
        Some(_) => Some(FrameCounts { lost: counts.lost.min(counts.runs), ..counts }),
        None => Some(counts),
    }
}

/// The places of sessions to different servers, whose own links on this rail are in service. If there
/// are none, any will do.
fn witnesses(link: usize, sessions: &[&mut Session]) -> Vec<usize> {
    let pick = |is_fit: &dyn Fn(&Session) -> bool| {
        let mut picked = Vec::<usize>::new();
        for (at, session) in sessions.iter().enumerate().filter(|it| is_fit(it.1)) {
            let is_new = picked.iter().all(|&it| sessions[it].server() != session.server());
            picked.extend((is_new && picked.len() < WITNESSES).then_some(at));
        }
        Some(picked).filter(|it| !it.is_empty())
    };
    let fit = pick(&|it| it.is_witness_for(link));
    fit.or_else(|| pick(&|it| it.may_probe(link))).unwrap_or_default()
}

#[cfg(test)]
mod tests;
