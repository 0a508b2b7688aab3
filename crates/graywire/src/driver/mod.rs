#![allow(unused_variables)]
use crate::{Error, Layout, Settings, Time};
use graywire_engine::{Buffers, Done, Engine, Event, GroupId, Request};
use std::sync::Arc;
use std::time::Duration;
pub(crate) struct Identity {
    pub settings: Settings,
    pub layout: Arc<Layout>,
    pub incarnation: u32,
}
pub(crate) struct Slot;
impl Slot {
    pub fn is_done(&self) -> bool {
        todo!()
    }
    pub fn finished_at(&self) -> Option<Time> {
        todo!()
    }
    pub fn take_buffers(&self) -> Option<Box<dyn Buffers>> {
        todo!()
    }
}
pub(crate) struct Driver;
impl Driver {
    pub fn start(settings: Settings) -> Result<Arc<Self>, Error> {
        todo!()
    }
    pub fn identity(&self) -> &Identity {
        todo!()
    }
    pub fn submit(&self, group: GroupId, request: Request, deadline: Duration) -> Arc<Slot> {
        todo!()
    }
    pub fn run(&self, group: GroupId, request: Request, deadline: Duration) -> Result<Done, Error> {
        todo!()
    }
    pub fn wait(&self, slot: &Slot, until: Time) -> Option<Result<Done, Error>> {
        todo!()
    }
    pub fn on_done(&self, slot: &Slot, callback: Box<dyn FnOnce(Result<Done, Error>) + Send>) {
        todo!()
    }
    pub fn command<T>(&self, f: impl FnOnce(&mut Engine, Time) -> T) -> Result<T, Error> {
        todo!()
    }
    pub fn inspect<T>(&self, f: impl FnOnce(&Engine) -> T) -> Result<T, Error> {
        todo!()
    }
    pub fn observe(&self, observer: Box<dyn FnMut(Time, &Event) + Send>) {
        todo!()
    }
    pub fn close(&self) {
        todo!()
    }
}
