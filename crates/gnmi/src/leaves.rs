//! Finds the leaves that matter in a notification.
//!
//! Targets differ in how they split a path between the prefix and the update, in whether they send
//! scalars or whole subtrees of JSON, and in whether a name begins with its YANG module.

use serde_json::Value;

use crate::messages::{Notification, SubscribeResponse, TypedValue};
use crate::{Counter, LldpField};
use graywire_text::is_name;

/// What one notification said.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// By the switch's clock.
    pub stamp_ns: i64,
    /// Those that are understood.
    pub leaves: Vec<Leaf>,
}

/// One value of a switch's state.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant describes its fields")]
pub enum Leaf {
    /// The `value` of a `counter` of a `port`.
    Count { port: String, counter: Counter, value: u64 },
    /// The `value` of a `field` that the neighbour `id` has announced on a `port`.
    Lldp { port: String, id: String, field: LldpField, value: String },
    /// The name that the switch itself announces.
    SystemName(String),
}

/// An element of a path, with its key if it is an entry of a list.
type Step<'a> = (&'a str, Option<&'a str>);
/// The keys of the lists of interfaces and of neighbours.
const KEYS: [&str; 2] = ["name", "id"];

impl Batch {
    /// For the fuzzer: what a switch's encoded response says, if it is a notification.
    #[doc(hidden)]
    pub fn decode(response: &[u8]) -> Option<Self> {
        let SubscribeResponse { update, .. } = prost::Message::decode(response).ok()?;
        update.as_ref().map(Self::of)
    }

    pub(crate) fn of(notification: &Notification) -> Self {
        let mut leaves = Vec::new();
        for update in &notification.update {
            let Some(value) = update.val.as_ref().and_then(as_json) else { continue };
            let elements = notification.prefix.iter().chain(&update.path).flat_map(|it| &it.elem);
            let steps = elements.map(|it| {
                let key = KEYS.iter().find_map(|&key| it.key.get(key));
                (without_module(&it.name), key.map(String::as_str))
            });
            walk(&steps.collect::<Vec<_>>(), &value, &mut leaves);
        }
        Self { stamp_ns: notification.timestamp, leaves }
    }
}

fn without_module(name: &str) -> &str {
    name.split_once(':').map_or(name, |(_, rest)| rest)
}

fn as_json(value: &TypedValue) -> Option<Value> {
    match value.json_val.as_ref().or(value.json_ietf_val.as_ref()) {
        Some(json) => serde_json::from_slice(json).ok(),
        None => (value.uint_val.map(Value::from).or(value.int_val.map(Value::from)))
            .or_else(|| value.string_val.clone().map(Value::from)),
    }
}

fn walk(path: &[Step<'_>], value: &Value, leaves: &mut Vec<Leaf>) {
    match (value, path) {
        (Value::Object(members), _) => {
            for (name, member) in members {
                walk(&[path, &[(without_module(name), None)]].concat(), member, leaves);
            }
        }
        (Value::Array(entries), [parent @ .., (list, _)]) => {
            for entry in entries {
                let key = KEYS.iter().find_map(|key| entry.get(key)?.as_str());
                walk(&[parent, &[(list, key)]].concat(), entry, leaves);
            }
        }
        (Value::String(text), _) => leaves.extend(leaf(path, text)),
        _ => leaves.extend(leaf(path, &value.to_string())),
    }
}

fn leaf(path: &[Step<'_>], text: &str) -> Option<Leaf> {
    // Names go into logs and metrics, and any neighbour can choose its own.
    let checked = |name: &str| is_name(name).then(|| name.to_owned());
    match *path {
        [("interfaces", _), (_, Some(port)), ("state", _), ("counters", _), (name, _)]
        | [("interfaces", _), (_, Some(port)), ("ethernet", _), _, ("counters", _), (name, _)] => {
            let (counter, value) = (Counter::named(name)?, text.parse().ok()?);
            Some(Leaf::Count { port: checked(port)?, counter, value })
        }
        [("lldp", _), _, (_, Some(port)), _, ("neighbor", Some(id)), ("state", _), (name, _)] => {
            let (field, value) = (LldpField::named(name)?, checked(text)?);
            Some(Leaf::Lldp { port: checked(port)?, id: id.into(), field, value })
        }
        [("lldp", _), ("state", _), ("system-name", _)] => checked(text).map(Leaf::SystemName),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::{Path, PathElem, Update};

    fn leaves(prefix: &str, path: &str, val: TypedValue) -> Vec<Leaf> {
        let parse = |text: &str| {
            let elem = text.split_terminator('/').map(|it| {
                let (name, key) = it.split_once('=').map_or((it, None), |(a, b)| (a, Some(b)));
                let key = key.map(|it| ("name".into(), it.into())).into_iter().collect();
                PathElem { name: name.into(), key }
            });
            Some(Path { origin: String::new(), elem: elem.collect() })
        };
        let update = vec![Update { path: parse(path), val: Some(val) }];
        Batch::of(&Notification { timestamp: 1, prefix: parse(prefix), update }).leaves
    }

    fn json(text: &str) -> TypedValue {
        TypedValue { json_ietf_val: Some(text.into()), ..TypedValue::default() }
    }

    #[test]
    fn a_counter_is_found_however_it_is_wrapped() {
        let seven = || TypedValue { uint_val: Some(7), ..TypedValue::default() };
        let tree = r#"{"openconfig-interfaces:interface":
            [{"name": "e1", "state": {"counters": {"in-fcs-errors": "7", "in-octets": "9"}}}]}"#;
        for (prefix, path, value) in [
            ("", "interfaces/interface=e1/state/counters/in-fcs-errors", seven()),
            ("interfaces/interface=e1", "ethernet/state/counters/in-fcs-errors", seven()),
            ("m:interfaces/interface=e1/state", "counters", json(r#"{"m:in-fcs-errors": 7}"#)),
            ("", "interfaces", json(tree)),
        ] {
            let count = Leaf::Count { port: "e1".into(), counter: Counter::InFcs, value: 7 };
            assert_eq!(leaves(prefix, path, value), [count], "{prefix} {path}");
        }
    }

    #[test]
    fn what_is_not_a_ports_counter_is_left_out() {
        for (path, value) in [
            ("interface=e1/subinterfaces/subinterface=0/state/counters/in-errors", "7"),
            ("interface=e1/state/counters/in-errors", "-7"),
            ("interface=e1/state/counters/in-errors", "{"),
            ("interface=e1\nverdict/state/counters/in-errors", "7"),
            ("interface/state/counters/in-errors", "7"),
        ] {
            assert_eq!(leaves("interfaces", path, json(value)), [], "{path} {value}");
        }
    }
}
