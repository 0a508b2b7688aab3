//! The messages of gNMI's `Subscribe`, with only the fields that are used.
//!
//! The names and field numbers are those of `gnmi.proto`, version 0.10.0, which OpenConfig
//! publishes at <https://github.com/openconfig/gnmi> (Google Inc., Apache License 2.0). Declaring
//! them here spares every build a `protoc`. A `oneof` is declared as optional fields, which is the
//! same on the wire. The tests' target is built on code that was generated from the published file.

use std::collections::BTreeMap;

use prost::Message;

/// `SubscriptionMode.SAMPLE`.
pub const SAMPLE: i32 = 2;
/// Of `SubscriptionList.Mode`.
pub const STREAM: i32 = 0;
pub const ONCE: i32 = 1;

#[derive(Clone, Message)]
pub struct SubscribeRequest {
    #[prost(message, optional, tag = "1")]
    pub subscribe: Option<SubscriptionList>,
}

/// The defaults of the fields that are left out ask for the one encoding that every target must
/// accept.
#[derive(Clone, Message)]
pub struct SubscriptionList {
    #[prost(message, optional, tag = "1")]
    pub prefix: Option<Path>,
    #[prost(message, repeated, tag = "2")]
    pub subscription: Vec<Subscription>,
    #[prost(int32, tag = "5")]
    pub mode: i32,
}

#[derive(Clone, Message)]
pub struct Subscription {
    #[prost(message, optional, tag = "1")]
    pub path: Option<Path>,
    #[prost(int32, tag = "2")]
    pub mode: i32,
    #[prost(uint64, tag = "3")]
    pub sample_interval: u64,
}

#[derive(Clone, Message)]
pub struct Path {
    #[prost(string, tag = "2")]
    pub origin: String,
    #[prost(message, repeated, tag = "3")]
    pub elem: Vec<PathElem>,
}

#[derive(Clone, Message)]
pub struct PathElem {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(btree_map = "string, string", tag = "2")]
    pub key: BTreeMap<String, String>,
}

#[derive(Clone, Message)]
pub struct SubscribeResponse {
    #[prost(message, optional, tag = "1")]
    pub update: Option<Notification>,
    #[prost(bool, tag = "3")]
    pub sync_response: bool,
}

#[derive(Clone, Message)]
pub struct Notification {
    #[prost(int64, tag = "1")]
    pub timestamp: i64,
    #[prost(message, optional, tag = "2")]
    pub prefix: Option<Path>,
    #[prost(message, repeated, tag = "4")]
    pub update: Vec<Update>,
}

#[derive(Clone, Message)]
pub struct Update {
    #[prost(message, optional, tag = "1")]
    pub path: Option<Path>,
    #[prost(message, optional, tag = "3")]
    pub val: Option<TypedValue>,
}

#[derive(Clone, Message)]
pub struct TypedValue {
    #[prost(string, optional, tag = "1")]
    pub string_val: Option<String>,
    #[prost(int64, optional, tag = "2")]
    pub int_val: Option<i64>,
    #[prost(uint64, optional, tag = "3")]
    pub uint_val: Option<u64>,
    #[prost(bytes = "vec", optional, tag = "10")]
    pub json_val: Option<Vec<u8>>,
    #[prost(bytes = "vec", optional, tag = "11")]
    pub json_ietf_val: Option<Vec<u8>>,
}
