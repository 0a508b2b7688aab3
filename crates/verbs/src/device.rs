//! A port that is ready for queue pairs: with the arena registered, and one completion queue.

use std::ffi::{CStr, c_void};
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::ptr::null_mut;

use graywire_rdma::{Arena, DEPTH, MOST_QUEUE_PAIRS};
use nix::fcntl::{FcntlArg, OFlag, fcntl};

use crate::abi::{self, CompChannel, Context, Mr, Owned, Sge, Wc, check};
use crate::port::{Port, Rail};

/// Twice what all queue pairs can have posted, since destroyed ones may leave completions behind.
pub(crate) const COMPLETIONS: usize = 2 * 2 * MOST_QUEUE_PAIRS * DEPTH;

/// The fields are dropped in their order, so the arena outlives its registration.
pub(crate) struct Device {
    pub queue: Owned<c_void>,
    channel: Owned<CompChannel>,
    region: Owned<Mr>,
    pub domain: Owned<c_void>,
    pub port: Port,
    arena: Arena,
}

impl Device {
    /// It blocks while the kernel pins the arena. Peers get no right to read or write any of it.
    pub fn open(rail: &Rail, arena: Arena) -> io::Result<Self> {
        let port = Port::find(rail)?;
        port.place_of(rail)?;
        let (verbs, context, memory) = (port.functions, port.context.raw, arena.memory());
        let registering = format!("registering {} MiB with {}", memory.len() >> 20, port.device);
        // SAFETY: each object is made from ones that outlive it, here and in the result.
        let device = unsafe {
            let domain = (verbs.ibv_alloc_pd)(context);
            let domain = Owned::new("making a protection domain", domain, verbs.ibv_dealloc_pd)?;
            let access = abi::ACCESS_LOCAL_WRITE;
            let region = (verbs.ibv_reg_mr)(domain.raw, memory.cast(), memory.len(), access);
            let region = Owned::new(&registering, region, verbs.ibv_dereg_mr)?;
            let channel = (verbs.ibv_create_comp_channel)(context);
            let channel = Owned::new("making a channel", channel, verbs.ibv_destroy_comp_channel)?;
            let queue = (verbs.ibv_create_cq)(context, COMPLETIONS as i32, 0, channel.raw, 0);
            let queue = Owned::new("making a completion queue", queue, verbs.ibv_destroy_cq)?;
            Self { queue, channel, region, domain, port, arena }
        };
        fcntl(device.channel(), FcntlArg::F_SETFL(OFlag::O_NONBLOCK))?;
        device.ask_for_event()?;
        Ok(device)
    }

    /// The provider's own functions.
    pub fn operations(&self) -> &Context {
        // SAFETY: the context is open, and nothing changes this part of it.
        unsafe { &*self.port.context.raw }
    }

    /// It becomes readable at the first completion after a [`rearm`](Self::rearm).
    pub fn channel(&self) -> BorrowedFd<'_> {
        // SAFETY: the channel keeps its descriptor open.
        unsafe { BorrowedFd::borrow_raw((*self.channel.raw).fd) }
    }

    /// Empties the channel. Completions that came before this must be polled for after it.
    pub fn rearm(&self) -> io::Result<()> {
        let (verbs, mut queue, mut unused) = (self.port.functions, null_mut(), null_mut());
        // SAFETY: each event names the one queue, and is acknowledged at once.
        unsafe {
            while (verbs.ibv_get_cq_event)(self.channel.raw, &mut queue, &mut unused) == 0 {
                (verbs.ibv_ack_cq_events)(queue, 1);
            }
        }
        self.ask_for_event()
    }

    /// Fills the start of `completions`, and returns that.
    pub fn poll<'a>(&self, completions: &'a mut [Wc]) -> io::Result<&'a [Wc]> {
        let (room, poll_cq) = (completions.len() as i32, self.operations().poll_cq);
        // SAFETY: there is room for so many.
        let count = unsafe { poll_cq(self.queue.raw, room, completions.as_mut_ptr()) };
        let filled = usize::try_from(count).ok().and_then(|count| completions.get(..count));
        filled.ok_or_else(|| io::Error::other("the completion queue has failed"))
    }

    /// What went wrong with a work request, if anything did.
    pub fn error_of(&self, completion: &Wc) -> Option<String> {
        // SAFETY: every status has a static string.
        let text =
            |status| unsafe { CStr::from_ptr((self.port.functions.ibv_wc_status_str)(status)) };
        (completion.status != 0).then(|| text(completion.status).to_string_lossy().into())
    }

    /// A range of the arena, as the NIC names it. The NIC refuses one that lies outside.
    pub fn span(&self, range: Range<usize>) -> Sge {
        let addr = (self.arena.memory().addr() + range.start) as u64;
        // SAFETY: the region is registered.
        Sge { addr, length: range.len() as u32, lkey: unsafe { (*self.region.raw).lkey } }
    }

    fn ask_for_event(&self) -> io::Result<()> {
        // SAFETY: the queue exists.
        check("arming", unsafe { (self.operations().req_notify_cq)(self.queue.raw, 0) })
    }
}
