//! Outlier detection, as in Envoy: a link is measured against the other NICs of its server.
//!
//! Leaving a link pays only if those are clearly better. So each NIC keeps a moving average of what its probes lose,
//! and tells the others when that changes. One whose own test is promising also *asks* them to measure at once, as a
//! control. On a clean network with short queues next to nothing is said.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BufMut};
use graywire_topology::NicMap;
use graywire_wire::{Rank, Time};

use crate::session::Counts;
use crate::signal::{KINDS, LIVENESS_CHECK_BYTES};
use crate::targets::nic_of;
use crate::traffic::Record;
use crate::width::Width;

/// The averages are over about this many probes, and none much older than `MEMORY`. The first follows an onset, the
/// second is steadier, and the greater counts.
const WINDOWS: [f32; 2] = [1000.0, 20_000.0];
/// On a network that has long been lossy, the first counts for less, since it is often high by chance.
const QUICK_WEIGHT: f32 = 0.6;
const MEMORY: Duration = Duration::from_secs(2);
/// Every average starts from so many clean probes, until it holds so many runs of losses.
const PRIOR: f32 = 200.0;
const TELLING_RUNS: f32 = 4.0;
pub(crate) const LIGHT_LOSS: f32 = 0.003;
pub(crate) const HEAVY_LOSS: f32 = 0.03;
/// A smaller change, in the share lost, is not worth telling.
const RESOLUTION: f32 = 0.0002;
/// Delays are told in these units, and a change of under two is not worth telling.
const DELAY_UNIT: Duration = Duration::from_millis(1);
/// For how long losses that could not be counted leave a NIC unsure, and the bit that says so beside those of the kinds.
const UNSURE_FOR: Duration = Duration::from_millis(100);
const UNSURE: u8 = 1 << KINDS;
const CHOKED: u8 = UNSURE << 1;
/// A NIC that loses so many of its probes, counted or not, can be nobody's control.
const CHOKING_LOSS: f32 = 0.4;
/// The two highest bits of that byte hold the width.
const WIDTH_SHIFT: u32 = 6;
/// The last byte of a report. A liveness check's is the top of a clock, and never this.
const REPORT: u8 = 0xff;

/// What a NIC's probes have met.
#[derive(Clone, Copy, Default)]
struct Report {
    rates: [f32; KINDS],
    delay: u16,
    /// How many bits the microseconds of its longest base round trip take; zero if it has none yet.
    base_bits: u8,
    width: Width,
    /// Whether they have just begun to lose some that cannot be counted, so that the rates may be far too low.
    is_unsure: bool,
    is_choked: bool,
    payload: Record,
    /// What a probe takes when all NICs send together, in microseconds; zero until it is measured.
    cost: u16,
}

#[derive(Default)]
pub(crate) struct Siblings {
    /// What this NIC's [gauge](crate::gauge::Gauge::own) says, once it has measured.
    pub cost: Duration,
    /// For each kind of test and each window, by session.
    own: [[BTreeMap<usize, Counts>; 2]; KINDS],
    /// From when and until when the network is taken to be lossy, whatever the averages say by luck.
    lossy: Range<Time>,
    aged_at: Time,
    /// Of this NIC's paths.
    pub width: Width,
    /// What has become of this NIC's payload.
    pub payload: Record,
    /// A moving average of how long its trains have queued, and its fading peak.
    delay: Duration,
    peak_delay: Duration,
    latest_delay: Duration,
    /// The first and the latest of a spell of losses that could not be counted.
    uncounted: Option<Range<Time>>,
    /// A moving average of the share of its small probes that had no echo.
    unechoed: f32,
    /// When all of the server's NICs were last choked.
    jammed_at: Option<Time>,
    told: Report,
    /// The kinds for which the others are to be asked, one bit each.
    asks: u8,
    /// What the other NICs last said, and whether each is excluded.
    others: BTreeMap<Rank, (Report, bool)>,
    /// The endpoint that last spoke for each of those, if that was not its owner's.
    stand_ins: BTreeMap<Rank, Rank>,
    /// Whether somebody has missed the last report.
    is_owed: bool,
}

impl Siblings {
    pub fn new(nics: impl Iterator<Item = Rank>) -> Self {
        Self { others: nics.map(|nic| (nic, Default::default())).collect(), ..Self::default() }
    }

    /// Whom reports are for.
    pub fn endpoints(&self) -> impl Iterator<Item = Rank> {
        self.others.keys().chain(self.stand_ins.values()).copied()
    }

    /// Has the next report go, news or not.
    pub fn repeat(&mut self) {
        self.is_owed = true;
    }

    /// Whether a report is owed, or the last has yet to fade. The others would believe it for ever.
    pub fn has_more_to_tell(&self) -> bool {
        let Report { rates, delay, is_unsure, is_choked, payload, .. } = self.told;
        self.is_owed
            || payload == Record::Losing
            || is_unsure
            || is_choked
            || delay >= 2
            || rates.iter().any(|&it| it >= 2.0 * RESOLUTION)
    }

    /// Drops the delay that its last trains met, since no more are to go.
    pub fn forget_delay(&mut self) {
        self.delay = Duration::ZERO;
    }

    pub fn set_excluded(&mut self, nic: Rank, is_excluded: bool) {
        self.others.entry(nic).and_modify(|it| it.1 = is_excluded);
    }

    /// The lower quartile of what the others in service lose. A few thousand probes may show nothing by luck,
    /// so light loss of any other kind counts too, and a loss of small frames counts for large ones.
    pub fn usual_loss(&self, kind: usize) -> f32 {
        // A network stays lossy when the last of them is left.
        if self.is_network_lossy() && self.others.values().all(|it| it.1) {
            return LIGHT_LOSS;
        }
        self.lower_quartile(|Report { rates, .. }| {
            rates[kind]
                .max(rates[kind % 2])
                .max(rates.into_iter().fold(0.0, f32::max).min(LIGHT_LOSS) / 2.0)
        })
    }

    /// Likewise, how long their trains queue.
    pub fn usual_delay(&self) -> Duration {
        DELAY_UNIT * self.lower_quartile(|it| it.delay.into()) as u32
    }

    /// Likewise, how long their paths are, rounded up.
    pub fn usual_base(&self) -> Option<Duration> {
        let bits = self.lower_quartile(|it| it.base_bits.into()) as u32;
        (bits > 0).then(|| Duration::from_micros(1 << bits.min(32)))
    }

    /// What the others in service say of their paths' widths.
    pub fn widths(&self) -> impl Iterator<Item = Width> {
        self.others.values().filter(|it| !it.1).map(|it| it.0.width)
    }

    /// Whether the others have yet to hear of its paths' width. That is news only where one may be narrow.
    pub fn has_new_width(&self) -> bool {
        let mut all =
            self.others.values().map(|it| it.0.width).chain([self.width, self.told.width]);
        self.width != self.told.width && all.any(|it| it > Width::Full)
    }

    /// Whether its trains queue for longer than the others know. Their late trains may then count.
    pub fn is_later_than_told(&self) -> bool {
        self.delay >= DELAY_UNIT * (u32::from(self.told.delay) * 5 / 4 + 2)
    }

    /// How long this NIC's trains queue.
    pub fn own_delay(&self) -> Duration {
        self.delay
    }

    /// The delay that this NIC's trains meet and the others' do too, and which is thus no link's.
    pub fn common_delay(&self) -> Duration {
        self.delay.min(self.latest_delay).min(self.usual_delay())
    }

    /// Likewise, whether they may lose far more than they say.
    pub fn are_unsure(&self) -> bool {
        self.lower_quartile(|it| it.is_unsure.into()) > 0.0
    }

    /// Whether they may, and have counted more losses than one faulty reflector would explain.
    pub fn begin_to_lose(&self) -> bool {
        self.are_unsure() && self.usual_loss(0).max(self.usual_loss(1)) > LIGHT_LOSS
    }

    /// The median of what this NIC and the others in service have found a probe to cost, or zero.
    pub fn usual_cost(&self) -> Duration {
        let others = self.others.values().filter(|it| !it.1).map(|it| it.0.cost);
        let others = others.map(|it| Duration::from_micros(it.into()));
        let mut all = Vec::from_iter(others.chain([self.cost]).filter(|it| !it.is_zero()));
        all.sort_unstable();
        all.get(all.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Likewise, what has become of their payload.
    pub fn usual_payload(&self) -> Record {
        Record::ALL[self.lower_quartile(|it| f32::from(it.payload as u8)) as usize]
    }

    /// Whether this NIC and all the others have lately lost most of their probes, which is thus no
    /// link's fault. Those out of service count too, since a jam may be what took them out.
    pub fn are_jammed(&self) -> bool {
        self.jammed_at.is_some_and(|at| self.aged_at - at < MEMORY / 4)
    }

    /// Whether those in service lose too much to show that another link is worse.
    pub fn are_choked(&self) -> bool {
        self.are_jammed() || self.lower_quartile(|it| it.is_choked.into()) > 0.0
    }

    /// Takes a train of so many `probes`, whatever it was that `lost` some.
    pub fn note_train(&mut self, now: Time, probes: usize, lost: usize) {
        let weight = (4.0 * probes as f32 / WINDOWS[0]).max(0.03);
        self.unechoed += weight * (lost as f32 / probes as f32 - self.unechoed);
        if self.unechoed > CHOKING_LOSS && self.others.values().all(|it| it.0.is_choked) {
            self.jammed_at = Some(now);
        }
    }

    /// Whether over a quarter of those in service lose probes or payload.
    pub fn lose_somewhere(&self) -> bool {
        let fit = self.others.values().filter(|it| !it.1).map(|it| it.0);
        let loses = |it: &Report| {
            it.payload == Record::Losing || it.rates.iter().any(|&it| it > RESOLUTION)
        };
        4 * fit.clone().filter(loses).count() > fit.count()
    }

    pub fn lose_any(&self) -> bool {
        self.usual_loss(0) > RESOLUTION
    }

    /// Whether their echoes are likely to be sparse too.
    pub fn lose_heavily(&self) -> bool {
        self.are_jammed() || self.begin_to_lose() || self.usual_loss(0) > HEAVY_LOSS
    }

    pub fn note_uncounted_loss(&mut self, now: Time) {
        // The clean probes from before an onset must not hide it.
        let spell = self.uncounted.take().filter(|it| now - it.end < MEMORY);
        if spell.is_none() {
            self.own.iter_mut().for_each(|[quick, _]| quick.clear());
        }
        self.uncounted = Some(spell.map_or(now, |it| it.start)..now);
    }

    fn lower_quartile(&self, of: impl Fn(Report) -> f32) -> f32 {
        let mut all: Vec<_> = self.others.values().filter(|it| !it.1).map(|it| of(it.0)).collect();
        all.sort_by(f32::total_cmp);
        all.get(all.len().saturating_sub(1) / 4).copied().unwrap_or(0.0)
    }

    pub fn note_delay(&mut self, delay: Duration) {
        (self.delay, self.latest_delay) = ((7 * self.delay + delay) / 8, delay);
    }

    /// Takes what the others lose, if this link loses too, for the network's doing. That is known once a test has passed.
    pub fn blame_network(&mut self, now: Time, kind: usize) {
        let loses_too =
            self.is_network_lossy() || self.told.rates.iter().any(|&it| it > RESOLUTION);
        if loses_too && self.usual_loss(kind) > RESOLUTION {
            let start = if self.is_network_lossy() { self.lossy.start } else { now };
            self.lossy = start..now + 2 * MEMORY;
        }
    }

    pub fn is_network_lossy(&self) -> bool {
        self.aged_at < self.lossy.end
    }

    /// Whether it has been so for long enough that the averages are good.
    pub fn is_settled(&self) -> bool {
        self.is_network_lossy() && self.aged_at - self.lossy.start >= MEMORY / 2
    }

    /// Drops what this link lost before it mended, which the others would take for the network's doing.
    pub fn forget_all(&mut self) {
        self.own = Default::default();
    }

    /// Drops what a reflector has shown.
    pub fn forget(&mut self, target: usize) {
        self.own.iter_mut().flatten().for_each(|it| _ = it.remove(&target));
    }

    pub fn add(&mut self, kind: usize, target: usize, counts: Counts) {
        for (sessions, window) in self.own[kind].iter_mut().zip(WINDOWS) {
            sessions.values_mut().for_each(|it| scale(it, 1.0 - counts.probes / window));
            *sessions.entry(target).or_default() += counts;
        }
    }

    pub fn ask(&mut self, kind: usize) {
        self.asks |= 1 << kind;
    }

    /// What to tell the others, if this NIC's losses have changed or it has `spent` of their budget.
    pub fn poll_report(
        &mut self,
        now: Time,
        own: Rank,
        [base, spent]: [Duration; 2],
    ) -> Option<[u8; LIVENESS_CHECK_BYTES]> {
        let kept =
            (-(now - std::mem::replace(&mut self.aged_at, now)).div_duration_f32(MEMORY)).exp();
        self.own.iter_mut().flatten().flat_map(BTreeMap::values_mut).for_each(|it| scale(it, kept));
        let weight = if self.is_settled() { QUICK_WEIGHT } else { 1.0 };
        let rates = self
            .own
            .each_ref()
            .map(|[quick, steady]| loss_rate(steady).max(weight * loss_rate(quick)));
        let is_news = |(rate, told): (&f32, f32)| (rate - told).abs() >= RESOLUTION.max(told / 4.0);
        self.peak_delay = self.delay.max(self.peak_delay.mul_f32(kept.powi(4)));
        let delay = self.peak_delay.div_duration_f32(DELAY_UNIT) as u16;
        let is_unsure = (self.uncounted.as_ref())
            .is_some_and(|it| now - it.end < UNSURE_FOR && now - it.start < MEMORY / 2);
        let base_bits = (u128::BITS - base.as_micros().leading_zeros()) as u8;
        self.unechoed *= kept;
        let is_choked = self.unechoed > CHOKING_LOSS;
        let cost = self.cost.as_micros().try_into().unwrap_or(u16::MAX);
        if !std::mem::take(&mut self.is_owed)
            && is_choked == self.told.is_choked
            && spent.is_zero()
            && cost.abs_diff(self.told.cost) <= self.told.cost / 4
            && self.payload == self.told.payload
            && self.asks == 0
            && base_bits == self.told.base_bits
            && !self.has_new_width()
            && is_unsure == self.told.is_unsure
            && !rates.iter().zip(self.told.rates).any(is_news)
            && delay.abs_diff(self.told.delay) < 2
        {
            return None;
        }
        let Self { width, payload, .. } = *self;
        self.told = Report { rates, delay, base_bits, width, is_unsure, is_choked, payload, cost };
        let mut bytes = [REPORT; LIVENESS_CHECK_BYTES];
        let mut out = &mut bytes[..];
        out.put_u16_le(own as u16);
        rates.into_iter().for_each(|rate| out.put_uint_le((rate * 1e6) as u64, 3));
        let flags = (u8::from(is_unsure) * UNSURE) | (u8::from(is_choked) * CHOKED);
        out.put_u8(std::mem::take(&mut self.asks) | (self.width as u8) << WIDTH_SHIFT | flags);
        out.put_u16_le(delay);
        out.put_u8(base_bits);
        out.put_u8(payload as u8);
        out.put_u16_le(cost);
        out.put_u16_le(spent.div_duration_f32(DELAY_UNIT).round() as u16);
        Some(bytes)
    }

    /// Takes `bytes` if they are another NIC's report, and returns the kinds that it asks for, one bit each,
    /// and what it has spent.
    pub fn handle_report(
        &mut self,
        bytes: [u8; LIVENESS_CHECK_BYTES],
        map: &NicMap,
    ) -> Option<(u8, Duration)> {
        let mut rest = Some(&bytes[..]).filter(|it| it.last() == Some(&REPORT))?;
        let teller = rest.get_u16_le().into();
        let nic = nic_of(map, teller)?;
        let (Report { rates, delay, base_bits, width, is_unsure, is_choked, payload, cost }, _) =
            self.others.get_mut(&nic)?;
        if teller == nic {
            self.stand_ins.remove(&nic);
        } else {
            self.is_owed |= self.stand_ins.insert(nic, teller) != Some(teller);
        }
        rates.fill_with(|| rest.get_uint_le(3) as f32 / 1e6);
        let asks = rest.get_u8();
        *width = Width::ALL[usize::from(asks >> WIDTH_SHIFT)];
        *is_choked = asks & CHOKED != 0;
        (*is_unsure, *delay, *base_bits) = (asks & UNSURE != 0, rest.get_u16_le(), rest.get_u8());
        *payload = Record::ALL.get(usize::from(rest.get_u8())).copied().unwrap_or_default();
        *cost = rest.get_u16_le();
        if self.is_network_lossy() && self.usual_loss(0) == 0.0 {
            // What they lost was some reflector's doing, and has been forgotten with it.
            self.lossy = Range::default();
        } else if self.is_network_lossy() {
            self.blame_network(self.aged_at, 0);
        }
        Some((asks & (UNSURE - 1), DELAY_UNIT * rest.get_u16_le().into()))
    }
}

fn scale(counts: &mut Counts, by: f32) {
    *counts = Counts { probes: counts.probes * by, lost: counts.lost * by, runs: counts.runs * by };
}

/// The share lost. The worst reflector may be faulty itself, so it counts for no more than the next or `LIGHT_LOSS`.
fn loss_rate(sessions: &BTreeMap<usize, Counts>) -> f32 {
    let measured = sessions.values().filter(|it| it.probes >= 1.0);
    let mut rates: Vec<_> = measured.map(|it| (it.lost / it.probes, it.probes)).collect();
    rates.sort_by(|a, b| a.0.total_cmp(&b.0));
    if let [.., next, worst] = &mut rates[..] {
        worst.0 = worst.0.min(next.0.max(LIGHT_LOSS));
    }
    let runs: f32 = sessions.values().map(|it| it.runs).sum();
    let prior = if runs < TELLING_RUNS { PRIOR } else { 1.0 };
    let (lost, probes) =
        rates.iter().fold((0.0, prior), |sum, it| (sum.0 + it.0 * it.1, sum.1 + it.1));
    lost / probes
}
