//! The C interface, after `net_v10.h`, `net_v11.h` and `net_v12.h` in NCCL's source. No panic crosses it.
//!
//! Every function here trusts its pointers as far as those headers say: each is valid, and an object is one that this
//! plugin made and that has not been closed. NCCL's pointers to results are taken as references.

#![allow(unsafe_code)]

use std::ffi::{CString, c_char, c_int, c_ulong, c_void};
use std::io::{Error, ErrorKind, Result, Write};
use std::mem::MaybeUninit;
use std::os::fd::BorrowedFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use graywire::connections::{MemoryKind, Region};

use crate::comm::{Comm, End, Ticket};
use crate::gpu;
use crate::plugin::{ContextId, Handle, Listener, Plugin, traffic_class};
use crate::properties::{NAME, POINTER_HOST, Properties, Tail, TailV11, TailV12};

// The values of `ncclResult_t`.
const SUCCESS: c_int = 0;
const SYSTEM_ERROR: c_int = 2;
const INTERNAL_ERROR: c_int = 3;
const INVALID_USAGE: c_int = 5;
const REMOTE_ERROR: c_int = 6;

const LOG_WARN: c_int = 2;
const LOG_INFO: c_int = 3;
const SUBSYSTEMS_INIT_AND_NET: c_ulong = 1 | 16;
/// What NCCL leaves in place of a request if a GPU will poll its buffer, and not await its completion.
const OPTIONAL_RECV_COMPLETION: usize = 1;

type Logger = unsafe extern "C" fn(c_int, c_ulong, *const c_char, c_int, *const c_char, ...);
type Out<'a, T> = &'a mut MaybeUninit<T>;
/// `ncclNetCommConfig_t`, whose one field is `trafficClass`.
type Config<'a> = Option<&'a c_int>;
type Unused = *mut c_void;

/// A process's plugin, once it has started. A forked child finds its ancestors', and starts its own behind them.
struct Slot(OnceLock<(Result<Plugin>, Box<Slot>)>);

/// What NCCL keeps for each communicator, from version 11 on. Its address is its name.
struct Context {
    traffic_class: u8,
}

impl Context {
    fn id(&self) -> ContextId {
        ptr::from_ref(self).addr()
    }
}

static PLUGIN: Slot = Slot(OnceLock::new());
static LOGGER: OnceLock<Logger> = OnceLock::new();
static OPEN_COMMS: AtomicUsize = AtomicUsize::new(0);
/// A close or an exit that leaves any of these is an abort.
static OPEN_REQUESTS: AtomicUsize = AtomicUsize::new(0);

/// A version's table: its name, and then its functions, of which some may be null.
#[repr(transparent)]
pub struct Table<const N: usize>([*const (); N]);

// SAFETY: it points only at code and at a constant.
unsafe impl<const N: usize> Sync for Table<N> {}

macro_rules! table {
    ([$($first:expr),*], $($last:expr),*) => {
        Table([
            NAME.as_ptr().cast(),
            $($first as _,)*
            accept as _,
            register as _,
            register_dma_buf as _,
            deregister as _,
            isend as _,
            irecv as _,
            iflush as _,
            test as _,
            close as _,
            close as _,
            close_listener as _,
            ptr::null(), // getDeviceMr
            ptr::null(), // irecvConsumed
            ptr::null(), // makeVDevice
            $($last as _,)*
        ])
    };
}

#[unsafe(export_name = "ncclNetPlugin_v10")]
static V10: Table<20> = table!([init_v10, devices, properties::<4, ()>, listen_v10, connect_v10],);
#[unsafe(export_name = "ncclNetPlugin_v11")]
static V11: Table<22> =
    table!([init, devices, properties::<4, TailV11>, listen, connect], finalize, ptr::null());
#[unsafe(export_name = "ncclNetPlugin_v12")]
static V12: Table<22> =
    table!([init, devices, properties::<8, TailV12>, listen, connect], finalize, ptr::null());

fn log(level: c_int, text: &str) {
    let text = CString::new(format!("NET/Graywire : {text}")).unwrap_or_default();
    if let Some(logger) = LOGGER.get() {
        // SAFETY: the format takes one string, and all three are terminated.
        unsafe {
            logger(level, SUBSYSTEMS_INIT_AND_NET, NAME.as_ptr(), 0, c"%s".as_ptr(), text.as_ptr())
        };
    }
}

/// Runs one of NCCL's calls, and turns an error or a panic into a result code.
fn guard(call: impl FnOnce() -> Result<()>) -> c_int {
    let report = |error: Error| {
        log(LOG_WARN, &error.to_string());
        if let Ok(plugin) = plugin() {
            plugin.node.write_off_sends();
        }
        match error.kind() {
            ErrorKind::TimedOut | ErrorKind::ConnectionReset | ErrorKind::NotConnected => {
                REMOTE_ERROR
            }
            ErrorKind::InvalidInput | ErrorKind::InvalidData => INVALID_USAGE,
            _ => SYSTEM_ERROR,
        }
    };
    catch_unwind(AssertUnwindSafe(|| call().map_or_else(report, |()| SUCCESS)))
        .unwrap_or(INTERNAL_ERROR)
}

fn own_slot() -> &'static Slot {
    let mut slot = &PLUGIN;
    while let Some((Ok(plugin), next)) = slot.0.get()
        && plugin.node.is_inherited()
    {
        slot = next;
    }
    slot
}

fn plugin() -> Result<&'static Plugin> {
    let (started, _) = own_slot().0.get().ok_or(ErrorKind::InvalidInput)?;
    started.as_ref().map_err(|error| Error::other(error.to_string()))
}

fn start() -> Result<Plugin> {
    // NCCL goes on with another transport in silence, and the job would seem to be protected.
    let plugin = Plugin::start().inspect_err(|error| {
        let _ = writeln!(std::io::stderr(), "graywire: the NCCL plugin cannot start: {error}");
    })?;
    log(LOG_INFO, &format!("Using {}", plugin.node.interfaces().join(", ")));
    // Any that are counted are an ancestor's.
    OPEN_COMMS.store(0, Relaxed);
    OPEN_REQUESTS.store(0, Relaxed);
    // SAFETY: the library is never unloaded.
    unsafe { libc::atexit(leave) };
    Ok(plugin)
}

extern "C" fn leave() {
    let _ = catch_unwind(|| {
        let Ok(plugin) = plugin() else { return };
        if OPEN_REQUESTS.load(Relaxed) > 0 {
            plugin.node.write_off_sends();
        }
        plugin.node.leave();
    });
}

extern "C" fn init_v10(logger: Option<Logger>, _profiler: Unused) -> c_int {
    guard(|| {
        logger.map(|logger| LOGGER.set(logger));
        own_slot().0.get_or_init(|| (start(), Box::new(Slot(OnceLock::new()))));
        plugin().map(drop)
    })
}

extern "C" fn init(
    out: Out<Option<Box<Context>>>,
    _: u64,
    config: Config,
    logger: Option<Logger>,
    profiler: Unused,
) -> c_int {
    let out = out.write(None);
    match init_v10(logger, profiler) {
        SUCCESS => guard(|| {
            *out = Some(Box::new(Context { traffic_class: traffic_class(config)? }));
            Ok(())
        }),
        failure => failure,
    }
}

/// A forked child that has started no plugin has nothing to close.
extern "C" fn finalize(context: Option<Box<Context>>) -> c_int {
    guard(|| {
        if let (Some(context), Ok(plugin)) = (context, plugin()) {
            plugin.finalize(context.id());
        }
        Ok(())
    })
}

extern "C" fn devices(count: Out<c_int>) -> c_int {
    guard(|| {
        count.write(plugin()?.devices.len() as c_int);
        Ok(())
    })
}

extern "C" fn properties<const MERGED: usize, T: Tail>(
    device: c_int,
    out: Out<Properties<MERGED, T>>,
) -> c_int {
    guard(|| {
        out.write(Properties::of(plugin()?, device)?);
        Ok(())
    })
}

extern "C" fn listen_v10(
    device: c_int,
    handle: Out<Handle>,
    out: Out<Option<Box<Listener>>>,
) -> c_int {
    guard(|| {
        let (listener, bytes) = plugin()?.listen(device)?;
        handle.write(bytes);
        out.write(Some(Box::new(listener)));
        Ok(())
    })
}

extern "C" fn listen(
    _: Unused,
    device: c_int,
    handle: Out<Handle>,
    out: Out<Option<Box<Listener>>>,
) -> c_int {
    listen_v10(device, handle, out)
}

/// Gives NCCL the connection that `make` has made, or null if it must ask again.
fn open(out: Out<Option<Box<Comm>>>, make: impl FnOnce(&Plugin) -> Result<Option<End>>) -> c_int {
    let out = out.write(None);
    guard(|| {
        *out = make(plugin()?)?.map(Comm::new).map(Box::new);
        match out {
            Some(_) => _ = OPEN_COMMS.fetch_add(1, Relaxed),
            // NCCL asks in a tight loop, and may be keeping the plugin's thread from a core.
            None => std::thread::yield_now(),
        }
        Ok(())
    })
}

extern "C" fn connect_v10(
    _: c_int,
    config: Config,
    handle: &Handle,
    out: Out<Option<Box<Comm>>>,
    _: Unused,
) -> c_int {
    open(out, |plugin| Ok(plugin.connect(0, handle, traffic_class(config)?)?.map(End::Sender)))
}

extern "C" fn connect(
    context: &Context,
    _: c_int,
    handle: &Handle,
    out: Out<Option<Box<Comm>>>,
    _: Unused,
) -> c_int {
    open(out, |plugin| {
        Ok(plugin.connect(context.id(), handle, context.traffic_class)?.map(End::Sender))
    })
}

extern "C" fn accept(listener: &mut Listener, out: Out<Option<Box<Comm>>>, _: Unused) -> c_int {
    open(out, |plugin| Ok(plugin.accept(listener)?.map(End::Receiver)))
}

fn make_region(
    data: *mut u8,
    bytes: usize,
    kind: Result<MemoryKind>,
    out: Out<Option<Box<Region>>>,
) -> c_int {
    let out = out.write(None);
    guard(|| {
        *out = Some(Box::new(plugin()?.node.register(data, bytes, kind?).map_err(Error::other)?));
        Ok(())
    })
}

extern "C" fn register(
    _comm: Unused,
    data: *mut u8,
    bytes: usize,
    kind: c_int,
    out: Out<Option<Box<Region>>>,
) -> c_int {
    let kind = if kind == POINTER_HOST { MemoryKind::Host } else { MemoryKind::Gpu };
    make_region(data, bytes, Ok(kind), out)
}

extern "C" fn register_dma_buf(
    comm: Unused,
    data: *mut u8,
    bytes: usize,
    kind: c_int,
    offset: u64,
    file: Option<BorrowedFd<'_>>,
    out: Out<Option<Box<Region>>>,
) -> c_int {
    match file.filter(|_| kind != POINTER_HOST).map(|it| it.try_clone_to_owned()) {
        Some(file) => make_region(data, bytes, file.map(|it| MemoryKind::DmaBuf(it, offset)), out),
        None => register(comm, data, bytes, kind, out),
    }
}

extern "C" fn deregister(comm: Option<&Comm>, region: Option<Box<Region>>) -> c_int {
    guard(|| {
        if let (Some(comm), Some(region)) = (comm, region) {
            comm.recall(&region);
        }
        Ok(())
    })
}

unsafe extern "C" fn isend(
    comm: &Comm,
    data: *mut u8,
    bytes: usize,
    _tag: c_int,
    region: Option<&Region>,
    _profiler: Unused,
    out: Out<*const Ticket>,
) -> c_int {
    guard(|| {
        // SAFETY: NCCL lends the buffer until the request is done.
        out.write(unsafe { comm.post((data, bytes), region, false) }?);
        OPEN_REQUESTS.fetch_add(1, Relaxed);
        Ok(())
    })
}

unsafe extern "C" fn irecv(
    comm: &Comm,
    count: c_int,
    data: &*mut u8,
    bytes: &usize,
    _tags: Unused,
    regions: Option<&Option<&Region>>,
    _profilers: Unused,
    request: &mut *const Ticket,
) -> c_int {
    if count != 1 {
        return INTERNAL_ERROR;
    }
    guard(|| {
        let is_polled = request.addr() == OPTIONAL_RECV_COMPLETION || !plugin()?.is_told_of_polling;
        // SAFETY: the same promise is made for this buffer.
        *request = unsafe { comm.post((*data, *bytes), regions.copied().flatten(), is_polled) }?;
        OPEN_REQUESTS.fetch_add(1, Relaxed);
        Ok(())
    })
}

/// Only a receive into a GPU's memory needs one. It is done when this returns, so there is no request.
extern "C" fn iflush(
    _: Unused,
    _: c_int,
    _: Unused,
    _: Unused,
    _: Unused,
    out: Out<Unused>,
) -> c_int {
    out.write(ptr::null_mut());
    guard(gpu::flush_writes)
}

unsafe extern "C" fn test(
    ticket: *const Ticket,
    done: Out<c_int>,
    size: Option<Out<c_int>>,
) -> c_int {
    let done = done.write(0);
    guard(|| {
        // SAFETY: NCCL tests a request only until it is done, and no reference to it is kept over the test.
        let comm = unsafe { ticket.as_ref() }.ok_or(ErrorKind::InvalidInput)?.comm()?;
        if let Some(bytes) = comm.test(ticket)? {
            size.map(|size| size.write(bytes as c_int));
            *done = 1;
            OPEN_REQUESTS.fetch_sub(1, Relaxed);
        }
        Ok(())
    })
}

/// A process may end at once after its last close, and without running its exit handlers.
extern "C" fn close(comm: Option<Box<Comm>>) -> c_int {
    guard(|| {
        if let open @ 1.. = comm.as_deref().map_or(0, Comm::open_requests) {
            OPEN_REQUESTS.fetch_sub(open, Relaxed);
            plugin()?.node.write_off_sends();
        }
        if comm.is_some_and(|it| !it.is_inherited()) && OPEN_COMMS.fetch_sub(1, Relaxed) == 1 {
            plugin()?.node.flush();
        }
        Ok(())
    })
}

extern "C" fn close_listener(listener: Option<Box<Listener>>) -> c_int {
    guard(|| {
        drop(listener);
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::comm::MOST_BYTES;

    #[test]
    fn a_panic_is_an_error_and_the_properties_have_the_sizes_in_the_headers() {
        assert_eq!(guard(|| panic!("planted")), INTERNAL_ERROR);
        assert_eq!(size_of::<Properties<4, ()>>(), 104);
        assert_eq!(size_of::<Properties<4, TailV11>>(), 112);
        assert_eq!(size_of::<Properties<8, TailV12>>(), 128);
    }

    #[test]
    fn a_message_that_is_longer_than_the_properties_allow_is_refused() {
        let settings =
            graywire::Settings { interfaces: vec!["lo".into()], ..graywire::Settings::new(0, 1) };
        let node = graywire::connections::Node::start(&settings).unwrap();
        let comm = Comm::new(End::Sender(node.connect(&node.listen().unwrap().1).unwrap()));
        let (mut message, none) = (vec![0; MOST_BYTES + 1], ptr::null_mut());
        // SAFETY: the message outlives every use of the connection.
        let mut send = |bytes| unsafe {
            isend(&comm, message.as_mut_ptr(), bytes, 0, None, none, &mut MaybeUninit::uninit())
        };
        assert_eq!([MOST_BYTES + 1, MOST_BYTES].map(&mut send), [INVALID_USAGE, SUCCESS]);
    }
}
