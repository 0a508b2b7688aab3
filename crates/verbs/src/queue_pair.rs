//! A reliable (RC) queue pair. To make, connect or destroy one may block for a second or more.

use std::io;
use std::ptr::null_mut;
use std::sync::Arc;

use graywire_rdma::{Address, Rights, Span};

use crate::abi::{self, AhAttr, Owned, Qp, QpAttr, QpInitAttr, RecvWr, SendWr, Sge, check};
use crate::device::Device;
use crate::mlx5::Mlx5;
use crate::notes::{NoteBuffers, Notes};
use crate::port::{Options, Place, Rail};

/// The NIC waits 4.096 us times two to this power, or 1.07 s, before it sends a packet again. The
/// carrier leaves a stalled queue pair long before, so the NIC can afford to outlast congestion.
const TIMEOUT: u8 = 18;
/// Not 7, with which Soft-RoCE never gives up.
const RETRIES: u8 = 6;
/// Stands for 0.64 ms. The carrier sends only into slots that have been granted.
const RNR_TIMER: u8 = 12;
const HOP_LIMIT: u8 = 255;
const FLOW_LABEL_MASK: u32 = (1 << 20) - 1;

pub(crate) struct QueuePair {
    /// `None` once it has been destroyed.
    qp: Option<Owned<Qp>>,
    poster: Poster,
    device: Arc<Device>,
    place: Place,
    options: Options,
    rights: Rights,
    buffers: Option<Arc<NoteBuffers>>,
}

/// Lets another thread post to a queue pair, which never blocks.
#[derive(Clone, Copy)]
pub(crate) struct Poster(*mut Qp);

// SAFETY: libibverbs lets any thread use any object.
unsafe impl Send for Poster {}

impl QueuePair {
    /// With room for `depth` sends and as many receives.
    pub fn create(device: &Arc<Device>, rail: &Rail, depth: usize) -> io::Result<Self> {
        let (mut place, verbs) = (device.port.place_of(rail)?, device.port.functions);
        let mut shape = QpInitAttr::reliable(device.queue.raw, depth);
        let mlx5 = rail.options.gpu_direct.then(Mlx5::get).flatten();
        // SAFETY: the result keeps the device.
        let qp = unsafe {
            let raw =
                mlx5.and_then(|it| it.create(device.port.context.raw, device.domain.raw, shape));
            let raw = raw.unwrap_or_else(|| (verbs.ibv_create_qp)(device.domain.raw, &mut shape));
            let qp = Owned::new("making a queue pair", raw, verbs.ibv_destroy_qp)?;
            place.address.number = (*raw).qp_num;
            qp
        };
        let (poster, device) = (Poster(qp.raw), device.clone());
        let (options, rights) = (rail.options, Rights::Sends);
        Ok(Self { qp: Some(qp), poster, device, place, options, rights, buffers: None })
    }

    /// Gives the peer these `rights`, if it has yet to be connected. Returns the buffers that those need.
    pub fn allow(&mut self, rights: Rights) -> io::Result<Option<Notes>> {
        let notes;
        (notes, self.buffers) =
            (rights != Rights::Sends).then(|| Notes::new(&self.device)).transpose()?.unzip();
        self.rights = rights;
        Ok(notes)
    }

    pub fn address(&self) -> Address {
        self.place.address
    }

    /// Gives its packets this traffic class, if it has yet to be connected.
    pub fn set_class(&mut self, class: u8) {
        self.options.traffic_class = class;
    }

    pub fn poster(&self) -> Poster {
        self.poster
    }

    /// Unless it has been [allowed](Self::allow) more, the peer can only send into what is posted.
    pub fn connect(&self, far: Address, psn: u32) -> io::Result<()> {
        let port_num = self.device.port.number;
        let access =
            if self.rights == Rights::Writes { abi::ACCESS_REMOTE_WRITE as u32 } else { 0 };
        let attributes = |qp_state| QpAttr {
            qp_state,
            port_num,
            pkey_index: self.options.pkey_index,
            path_mtu: self.place.address.mtu.min(far.mtu).into(),
            rq_psn: psn,
            sq_psn: psn,
            dest_qp_num: far.number,
            ah_attr: route((&self.place, port_num), &self.options, far, psn),
            qp_access_flags: access,
            min_rnr_timer: RNR_TIMER,
            timeout: TIMEOUT,
            retry_cnt: RETRIES,
            rnr_retry: RETRIES,
            ..QpAttr::default()
        };
        let route = abi::QP_AV | abi::QP_PATH_MTU | abi::QP_DEST_QPN;
        let receiving = abi::QP_RQ_PSN | abi::QP_MAX_DEST_RD_ATOMIC | abi::QP_MIN_RNR_TIMER;
        let retrying = abi::QP_TIMEOUT | abi::QP_RETRY_CNT | abi::QP_RNR_RETRY;
        for (state, mask) in [
            (abi::QPS_INIT, abi::QP_PORT | abi::QP_PKEY_INDEX | abi::QP_ACCESS_FLAGS),
            (abi::QPS_RTR, route | receiving),
            (abi::QPS_RTS, retrying | abi::QP_SQ_PSN | abi::QP_MAX_QP_RD_ATOMIC),
        ] {
            let modify = self.device.port.functions.ibv_modify_qp;
            // SAFETY: the queue pair exists, and only the attributes in the mask are read.
            let status = unsafe { modify(self.poster.0, &attributes(state), abi::QP_STATE | mask) };
            check("connecting a queue pair", status)?;
        }
        Ok(())
    }

    /// The fence. If it fails, the device and its arena are kept for good.
    pub fn destroy(&mut self) -> io::Result<()> {
        let destroyed = self.qp.take().map_or(Ok(()), Owned::destroy);
        destroyed.inspect_err(|_| std::mem::forget((self.device.clone(), self.buffers.take())))
    }
}

/// Every packet has a global header. RoCE needs one, and so does InfiniBand if either port is a virtual function's
/// (`IBV_QPF_GRH_REQUIRED`). Any other port takes one too.
fn route((own, port_num): (&Place, u8), options: &Options, far: Address, psn: u32) -> AhAttr {
    AhAttr {
        is_global: 1,
        dgid: far.gid,
        // The UDP source port comes from it, so each queue pair draws its own ECMP path.
        flow_label: psn & FLOW_LABEL_MASK,
        sgid_index: own.gid_index,
        hop_limit: HOP_LIMIT,
        traffic_class: options.traffic_class,
        dlid: far.lid,
        sl: options.service_level,
        port_num,
        ..AhAttr::default()
    }
}

impl Drop for QueuePair {
    fn drop(&mut self) {
        let _ = self.destroy();
    }
}

impl Poster {
    /// # Safety
    /// The queue pair must exist, on `device`. See also [`graywire_rdma::Nic::post_send`].
    pub unsafe fn send(self, device: &Device, id: u64, spans: &[Sge]) -> io::Result<()> {
        // SAFETY: the caller vouches for it.
        unsafe { self.post(device, &SendWr::new(id, abi::WR_SEND, spans)) }
    }

    /// # Safety
    /// As for [`send`](Self::send).
    pub unsafe fn write(
        self,
        device: &Device,
        id: u64,
        span: Sge,
        (place, immediate): (Span, u32),
    ) -> io::Result<()> {
        // To a NIC a length of 0 may mean 2 GiB.
        let spans = &[span][..usize::from(span.length > 0)];
        let (remote_addr, rkey, imm_data) = (place.address as u64, place.key, immediate.to_be());
        let request = SendWr::new(id, abi::WR_RDMA_WRITE_WITH_IMM, spans);
        // SAFETY: the caller vouches for it.
        unsafe { self.post(device, &SendWr { remote_addr, rkey, imm_data, ..request }) }
    }

    unsafe fn post(self, device: &Device, request: &SendWr) -> io::Result<()> {
        // SAFETY: the caller vouches for it.
        check("sending", unsafe {
            (device.operations().post_send)(self.0, request, &mut null_mut())
        })
    }

    /// # Safety
    /// The queue pair must exist, on `device`. See also [`graywire_rdma::Nic::post_receive`].
    pub unsafe fn receive(self, device: &Device, id: u64, span: Sge) -> io::Result<()> {
        let request = RecvWr { wr_id: id, next: 0, sg_list: &span, num_sge: 1 };
        // SAFETY: the caller vouches for it.
        check("granting", unsafe {
            (device.operations().post_recv)(self.0, &request, &mut null_mut())
        })
    }
}

#[test]
fn a_peer_on_infiniband_is_addressed_by_its_gid_as_well_as_its_lid() {
    let address = |lid: u8| Address { gid: [lid; 16], lid: lid.into(), ..Address::default() };
    let found = route(
        (&Place { address: address(1), gid_index: 0 }, 1),
        &Options::default(),
        address(2),
        0,
    );
    assert_eq!((found.is_global, found.dgid, found.dlid), (1, [2; 16], 2));
}
