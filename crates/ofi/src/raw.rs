//! One libfabric endpoint with the objects that it needs, each operation being one call.

use std::ffi::{CStr, CString, c_int};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::ptr::{null, null_mut};

use socket2::SockAddr;

use crate::abi::{self, Completion, Fid, Functions, Info, Open};

pub struct RawEndpoint {
    fabric: *mut abi::Fabric,
    addresses: *mut abi::AddressVector,
    queue: *mut abi::CompletionQueue,
    endpoint: *mut abi::FidEp,
    wait_fd: c_int,
    /// Whether `ofi_rxm` lies over the provider.
    pub is_rxm: bool,
    /// Every object that is open, each after those that it depends on.
    opened: Vec<*mut Fid>,
}

// SAFETY: a domain may be used by any one thread at a time, and all that changes it takes `&mut self`.
unsafe impl Send for RawEndpoint {}

/// A list that the library has allocated.
struct InfoList(*mut Info, &'static Functions);

impl InfoList {
    /// The ways in which `provider` can serve `address`, best first.
    fn find(provider: &str, address: SocketAddr) -> io::Result<Self> {
        let library = Functions::get()?;
        let provider = CString::new(provider)?;
        let node = CString::new(address.ip().to_string())?;
        let service = CString::new(address.port().to_string())?;
        let mut found = Self(null_mut(), library);
        // SAFETY: duplicating nothing gives a zeroed structure with all its attributes, whose strings the library
        // frees with it. No mode is accepted, so the provider registers memory itself and asks for no context.
        let status = unsafe {
            let hints = Self((library.dupinfo)(null()), library);
            let it = hints.0.as_mut().ok_or(io::ErrorKind::OutOfMemory)?;
            it.caps = abi::MSG;
            it.addr_format = if address.is_ipv4() { abi::SOCKADDR_IN } else { abi::SOCKADDR_IN6 };
            *it.ep_type = abi::EP_RDM;
            (*it.domain_attr).threading = abi::THREAD_DOMAIN;
            (*it.fabric_attr).prov_name = libc::strdup(provider.as_ptr());
            let (node, service) = (node.as_ptr(), service.as_ptr());
            (library.getinfo)(abi::VERSION, node, service, abi::SOURCE, it, &raw mut found.0)
        };
        library.check(&format!("libfabric has no provider {provider:?} for {node:?}"), status)?;
        Ok(found)
    }
}

impl Drop for InfoList {
    fn drop(&mut self) {
        // SAFETY: it is the library's own list, or null.
        unsafe { (self.1.freeinfo)(self.0) }
    }
}

impl RawEndpoint {
    pub fn open(provider: &str, address: SocketAddr) -> io::Result<Self> {
        let found = InfoList::find(provider, address)?;
        let InfoList(info, library) = found;
        let mut it = Self {
            fabric: null_mut(),
            addresses: null_mut(),
            queue: null_mut(),
            endpoint: null_mut(),
            wait_fd: -1,
            is_rxm: false,
            opened: Vec::new(),
        };
        let mut av = abi::AvAttr { kind: abi::AV_TABLE, ..Default::default() };
        let (format, wait_obj) = (abi::CQ_FORMAT_MSG, abi::WAIT_FD);
        let mut cq = abi::CqAttr { format, wait_obj, ..Default::default() };
        // SAFETY: this is the sequence of fi_setup(7). Each object is used only once it has been made.
        unsafe {
            let name = CStr::from_ptr((*(*info).fabric_attr).prov_name);
            it.is_rxm = name.to_bytes().ends_with(b"ofi_rxm");
            let status = (library.fabric)((*info).fabric_attr, &raw mut it.fabric, null_mut());
            library.check("fi_fabric", status)?;
            it.opened.push(it.fabric.cast());
            let domain = it.make("fi_domain", (*(*it.fabric).ops).domain, it.fabric, info)?;
            let ops = &*(*domain).ops;
            it.addresses = it.make("fi_av_open", ops.av_open, domain, &raw mut av)?;
            it.queue = it.make("fi_cq_open", ops.cq_open, domain, &raw mut cq)?;
            it.endpoint = it.make("fi_endpoint", ops.endpoint, domain, info)?;

            let (endpoint, queue) = (it.endpoint.cast::<Fid>(), it.queue.cast::<Fid>());
            let ops = &*(*endpoint).fid;
            library.check("fi_ep_bind", (ops.bind)(endpoint, it.addresses.cast(), 0))?;
            library.check("fi_ep_bind", (ops.bind)(endpoint, queue, abi::SEND | abi::RECV))?;
            library.check("fi_enable", (ops.control)(endpoint, abi::ENABLE, null_mut()))?;
            let wait_fd = (&raw mut it.wait_fd).cast();
            library
                .check("fi_control", ((*(*queue).fid).control)(queue, abi::GET_WAIT, wait_fd))?;
        }
        Ok(it)
    }

    /// # Safety
    /// `open` must be a function of `parent`, and `attributes` valid for it.
    unsafe fn make<P, A, T>(
        &mut self,
        call: &str,
        open: Open<P, A, T>,
        parent: *mut P,
        attributes: *mut A,
    ) -> io::Result<*mut T> {
        let mut made = null_mut();
        // SAFETY: by this function's own condition.
        let status = unsafe { open(parent, attributes, &raw mut made, null_mut()) };
        Functions::get()?.check(call, status)?;
        self.opened.push(made.cast());
        Ok(made)
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        let library = Functions::get()?;
        // SAFETY: the endpoint writes a socket address, as it was asked to, of no more than the length given.
        let ((), address) = unsafe {
            SockAddr::try_init(|storage, length| {
                let (getname, mut bytes) = ((*(*self.endpoint).cm).getname, *length as usize);
                let status = getname(self.endpoint.cast(), storage.cast(), &raw mut bytes);
                *length = (*length).min(bytes as _);
                library.check("fi_getname", status)
            })?
        };
        address.as_socket().ok_or(io::ErrorKind::Unsupported.into())
    }

    /// The number by which a peer is addressed.
    pub fn insert(&mut self, peer: SocketAddr) -> Option<u64> {
        let (peer, mut number) = (SockAddr::from(peer), 0);
        // SAFETY: it reads one address, whose storage is large enough for any family, and writes one number.
        let inserted = unsafe {
            let insert = (*(*self.addresses).ops).insert;
            insert(self.addresses, peer.as_ptr().cast(), 1, &raw mut number, 0, null_mut())
        };
        (inserted == 1).then_some(number)
    }

    /// # Safety
    /// If this returns zero, `bytes` must stay as they are until `context` completes or the endpoint is dropped.
    pub unsafe fn send(&mut self, bytes: &[u8], to: u64, context: usize) -> isize {
        // SAFETY: by this function's own condition.
        unsafe {
            let send = (*(*self.endpoint).msg).send;
            send(self.endpoint, bytes.as_ptr(), bytes.len(), null_mut(), to, context)
        }
    }

    /// # Safety
    /// If this returns zero, `room` must be left alone until `context` completes or the endpoint is dropped.
    pub unsafe fn post_receive(&mut self, room: &mut [u8], context: usize) -> isize {
        // SAFETY: by this function's own condition.
        unsafe {
            let (recv, bytes) = ((*(*self.endpoint).msg).recv, room.len());
            recv(self.endpoint, room.as_mut_ptr(), bytes, null_mut(), abi::ANY_ADDRESS, context)
        }
    }

    /// Lets the provider work, and returns how many operations have ended. One that failed has moved no bytes.
    pub fn poll(&mut self, ended: &mut [Completion; 16]) -> usize {
        // SAFETY: the queue has entries of this format, and is given room for as many as it may write.
        unsafe {
            let (ops, mut failure) = (&*(*self.queue).ops, abi::Failure::default());
            match (ops.read)(self.queue, ended.as_mut_ptr(), ended.len()) {
                abi::ERROR_AVAILABLE if (ops.readerr)(self.queue, &raw mut failure, 0) > 0 => {
                    ended[0] = Completion { bytes: 0, ..failure.completion };
                    1
                }
                count => count.max(0) as usize,
            }
        }
    }

    /// Whether the descriptor will become readable when there is next something to do.
    pub fn try_wait(&mut self) -> bool {
        let mut queue = self.queue.cast();
        // SAFETY: the queue is this fabric's, and has a descriptor.
        unsafe { ((*(*self.fabric).ops).trywait)(self.fabric, &raw mut queue, 1) == 0 }
    }
}

impl AsFd for RawEndpoint {
    fn as_fd(&self) -> BorrowedFd<'_> {
        // SAFETY: it is open for as long as the queue is.
        unsafe { BorrowedFd::borrow_raw(self.wait_fd) }
    }
}

impl Drop for RawEndpoint {
    fn drop(&mut self) {
        for &object in self.opened.iter().rev() {
            // SAFETY: each is open, and is closed once, after all that depend on it.
            unsafe { ((*(*object).fid).close)(object) };
        }
    }
}
