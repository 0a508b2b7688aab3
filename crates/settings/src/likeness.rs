//! Compares two ranks' commands, without showing them.
//!
//! They may hold secrets, and PyTorch's store has no readers' check. So only digests are kept, and
//! the small numbers.

use graywire_os::host::digest;
use serde::{Deserialize, Serialize};

/// The launcher's rank, local rank and number of the node.
pub type OwnNumbers = [Option<u32>; 3];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Likeness {
    pub exact: u64,
    /// With this host's name, which all may have as their master's, and without it.
    shapes: [Shape; 2],
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Shape {
    /// Stands for all but the `numbers`.
    rest: u64,
    numbers: Vec<u16>,
}

impl Likeness {
    /// `may_be_own` is shown the word before each number, with any letters that lead up to it.
    pub fn of(text: &str, host: &str, may_be_own: impl Fn(&str) -> bool) -> Self {
        // In an address it is the master's.
        let hostless = text.replace(&format!("//{host}"), "\u{1}").replace(host, "");
        let hostless = hostless.replace('\u{1}', &format!("//{host}"));
        let shapes = [text, &hostless].map(|it| Shape::of(it, &may_be_own));
        Self { exact: digest(text.as_bytes()), shapes }
    }

    /// Whether the two differ at most in each one's host and own numbers, as with `--rank $RANK`.
    pub fn is_like(&self, own: OwnNumbers, other: &Self, others: OwnNumbers) -> bool {
        let is_own = |pair| own.into_iter().zip(others).any(|it| it == pair);
        self.shapes.iter().zip(&other.shapes).any(|(one, other)| {
            let mut pairs = one.numbers.iter().zip(&other.numbers);
            one.rest == other.rest
                && pairs.all(|(&a, &b)| a == b || is_own((Some(a.into()), Some(b.into()))))
        })
    }
}

impl Shape {
    fn of(text: &str, may_be_own: impl Fn(&str) -> bool) -> Self {
        let (mut words, mut numbers) = (vec![], vec![]);
        for word in text.split(|it: char| !it.is_alphanumeric()) {
            let stem = word.trim_end_matches(|it: char| it.is_ascii_digit());
            let before = format!("{}{stem}", words.last().unwrap_or(&""));
            let number = word[stem.len()..].parse::<u16>().ok().filter(|_| may_be_own(&before));
            words.push(if number.is_some() { stem } else { word });
            numbers.extend(number);
        }
        let marks = text.replace(char::is_alphanumeric, "");
        Self { rest: digest(format!("{words:?} {marks} {}", numbers.len()).as_bytes()), numbers }
    }
}

#[test]
fn a_hosts_name_may_be_each_ranks_own_or_the_masters() {
    for (first, second) in [
        ("--master alpha --rank 0", "--master alpha --rank 1"),
        ("--log alpha.txt", "--log beta.txt"),
        ("tcp://alpha:1234 --log alpha.txt", "tcp://alpha:1234 --log beta.txt"),
    ] {
        let [one, other] = [(first, "alpha"), (second, "beta")];
        let [one, other] = [one, other].map(|(text, host)| Likeness::of(text, host, |_| true));
        assert!(one.is_like([Some(0); 3], &other, [Some(1); 3]), "{first}");
    }
}
