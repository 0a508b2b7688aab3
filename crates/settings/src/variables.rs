//! Reads the environment's text, and says what is wrong with it in the user's words.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use graywire_os::Error;
use serde::de::DeserializeOwned;
use serde_json::Value;

/// Those that are read elsewhere than in the settings: by the library, the laboratory or the scripts.
const OTHERS: &[&str] = &[
    "GRAYWIRE_FEED",
    "GRAYWIRE_FLIGHTS",
    "GRAYWIRE_MONITOR",
    "GRAYWIRE_PERF_RANK",
    "GRAYWIRE_RUN",
    "GRAYWIRE_SOURCE_DIGEST",
    "GRAYWIRE_STORE_COMMAND",
    "GRAYWIRE_SUPERVISOR",
    "GRAYWIRE_TEST",
    "GRAYWIRE_TEST_GPU",
    "GRAYWIRE_TEST_RANK",
    "GRAYWIRE_TEST_SEEDS",
    "GRAYWIRE_VENV",
    "GRAYWIRE_WHEEL",
];
const PREFIX: &str = "GRAYWIRE_";
/// A name that is within this many edits of a known one is taken for a slip.
const SLIP_EDITS: usize = 2;

pub struct Variables<'a> {
    lookup: &'a dyn Fn(&str) -> Option<String>,
    /// Every name that has been asked for, so that no list of them has to be kept.
    known: RefCell<BTreeSet<String>>,
    /// Those that read as unset.
    stale: Vec<&'static str>,
}

impl<'a> Variables<'a> {
    pub fn new(lookup: &'a dyn Fn(&str) -> Option<String>) -> Self {
        let known = RefCell::new(OTHERS.iter().map(|&name| name.into()).collect());
        Self { lookup, known, stale: Vec::new() }
    }

    /// Has the `stale` ones read as unset.
    pub fn without(self, stale: Vec<&'static str>) -> Self {
        Self { stale, ..self }
    }

    pub fn text(&self, name: &str) -> Option<String> {
        self.raw(name).filter(|text| !text.is_empty())
    }

    /// The same, even if it is empty.
    pub fn raw(&self, name: &str) -> Option<String> {
        self.known.borrow_mut().insert(name.into());
        (self.lookup)(name).filter(|_| !self.stale.contains(&name))
    }

    /// A number, a switch, one of some words, or JSON, as `T` requires.
    pub fn get<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        let Some(text) = self.text(name) else {
            return Ok(None);
        };
        let read = serde_json::from_value::<T>;
        let switch = match text.to_ascii_lowercase().as_str() {
            "1" | "true" | "yes" | "on" => Some(true.into()),
            "0" | "false" | "no" | "off" => Some(false.into()),
            _ => None,
        };
        let mut readings =
            [serde_json::from_str(&text).ok(), Some(Value::from(text.as_str())), switch]
                .into_iter()
                .flatten();
        if let Some(value) = readings.find_map(|reading| read(reading).ok()) {
            return Ok(Some(value));
        }
        let words = read("".into()).err().map(|error| error.to_string()).unwrap_or_default();
        let wanted = match words.strip_prefix("unknown variant ``, expected ") {
            Some(words) => words,
            None if read(true.into()).is_ok() => "1 or 0 (or true or false)",
            None if read(u32::MAX.into()).is_ok() => "a whole number",
            None if read(u16::MAX.into()).is_ok() => "a whole number up to 65535",
            None => "left as `graywire launch` sets it",
        };
        Err(refusal(name, &text, wanted))
    }

    pub fn first(&self, names: &[&str]) -> Result<Option<u32>, Error> {
        names.iter().find_map(|name| self.get(name).transpose()).transpose()
    }

    /// A bare number is in seconds.
    pub fn seconds(&self, name: &str) -> Result<Option<Duration>, Error> {
        let read = |text: String| {
            let span = match text.trim().parse() {
                Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
                Err(_) => humantime::parse_duration(&text).ok(),
            };
            span.ok_or_else(|| refusal(name, &text, "a time, such as 30, 30s, 500ms or 5min"))
        };
        self.text(name).map(read).transpose()
    }

    pub fn ports(&self, name: &str) -> Result<Option<RangeInclusive<u16>>, Error> {
        let parse = |text: &str| {
            let (first, last) = text.split_once('-')?;
            let (first, last) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
            (0 < first && first <= last).then_some(first..=last)
        };
        let wanted = "a range of ports, such as 40000-40999";
        self.text(name)
            .map(|text| parse(&text).ok_or_else(|| refusal(name, &text, wanted)))
            .transpose()
    }

    /// Refuses a name that is nearly one that was asked for, and returns a warning for each other
    /// unknown one. Those may be someone else's: Kubernetes sets several for a service named graywire.
    pub fn check_names<'n>(
        &self,
        names: impl Iterator<Item = &'n str>,
    ) -> Result<Vec<String>, Error> {
        let known = self.known.borrow();
        let mut warnings = Vec::new();
        for name in names.filter(|name| !known.contains(*name)) {
            let upper = name.to_ascii_uppercase();
            let ours = known.iter().filter(|known| known.starts_with(PREFIX));
            // Most variables are others', and to compare them all costs each rank milliseconds.
            if PREFIX.chars().filter(|&it| !upper.contains(it)).count() > SLIP_EDITS {
                continue;
            }
            let edits = ours.map(|known| (strsim::damerau_levenshtein(&upper, known), known));
            let Some((edits, nearest)) = edits.min() else { continue };
            if edits <= SLIP_EDITS {
                let problem = format!("there is no setting {name}; did you mean {nearest}?");
                return Err(Error::Settings(problem));
            } else if upper.starts_with(PREFIX) {
                warnings
                    .push(format!("{name} is no setting and is ignored; the nearest is {nearest}"));
            }
        }
        Ok(warnings)
    }
}

fn refusal(name: &str, text: &str, wanted: &str) -> Error {
    Error::Settings(format!("{name}={text}: it must be {wanted}"))
}
