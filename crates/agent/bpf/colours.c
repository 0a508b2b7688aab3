// Alternate marking (RFC 9341) for one hop. src/linux/colours.rs loads it, and scripts/build-bpf compiles it.
//
// Best-effort IP frames leave with one of two unassigned DSCPs, their colour. Each end counts frames by
// colour, and the receiver puts the DSCP back to 0. No program here drops or redirects a frame,
// but for the agents' own probes, which cost least if they end here.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#define PORTS 128
#define FIRST_DSCP 5
#define SECOND_DSCP 7
#define NEXT (-1) /* TCX_NEXT: other programs and filters still run. */
#define DROP 2    /* TCX_DROP */
#define PROBE 0x88b6
#define DSCP 0x3f
#define UNMARK 0x80
#define TX_BUSY 0x10
#define UNMARK_NS 1500000000 /* How much longer than the lease colours are taken off. */

// Written by the agent. The table is open-addressed by interface index, and 0 ends a search.
struct port {
    __u32 index;
    __u8 only_to[3]; /* The NIC's half of the neighbour's address, or zeros if it accepts any. */
    __u8 flags;      /* The DSCP to mark with or 0, and UNMARK. */
};

// Written here, in the same slot.
struct counts {
    __u32 sent[2], received[2];
    __u32 probes;
    __u32 mishaps; /* Two counts, of which only changes matter. A carry just excuses one round. */
};
#define CLASH 1             /* A frame that had one of the two DSCPs before it could be marked. */
#define UNCOUNTED (1 << 16) /* A coloured buffer that arrived holding an unknown number of frames. */

#define TABLE(name, kind, entries)        \
    struct {                              \
        __uint(type, BPF_MAP_TYPE_ARRAY); \
        __uint(max_entries, entries);     \
        __type(key, __u32);               \
        __type(value, kind);              \
    } name SEC(".maps")
TABLE(ports, struct port, PORTS);
TABLE(counts, struct counts, PORTS);
// Until when frames may be marked. The agent renews it at each tick, so one that is paused alters none for long.
TABLE(lease, __u64, 1);

// A tracepoint sees the devices of every network namespace.
volatile const __u32 namespace = 0;

#define RELOCATED __attribute__((preserve_access_index))
struct ns_common { unsigned inum; } RELOCATED;
struct net { struct ns_common ns; } RELOCATED;
typedef struct { struct net *net; } RELOCATED possible_net_t;
struct net_device { int ifindex; possible_net_t nd_net; } RELOCATED;
struct sk_buff { unsigned char *head, *data; unsigned end; __u32 vlan_all; } RELOCATED;
struct skb_shared_info { unsigned short gso_size, gso_segs; } RELOCATED;

// The EtherType, and the two bytes that hold the DSCP in either version of IP.
struct start { __be16 type, word; };
struct frame { __u8 to[ETH_ALEN], from[ETH_ALEN]; struct start start; };

static __always_inline struct port *find(__u32 index, struct counts **count) {
    for (__u32 step = 0; step < PORTS; step++) {
        __u32 slot = (index + step) % PORTS;
        struct port *port = bpf_map_lookup_elem(&ports, &slot);
        if (!port || !port->index) break;
        if (port->index == index) return (*count = bpf_map_lookup_elem(&counts, &slot)) ? port : 0;
    }
    return 0;
}

static __always_inline int is_leased(__u64 grace_ns) {
    __u32 only = 0;
    __u64 *until = bpf_map_lookup_elem(&lease, &only);
    return until && bpf_ktime_get_coarse_ns() < *until + grace_ns;
}

static __always_inline int read_frame(struct __sk_buff *skb, struct frame *frame) {
    struct frame *data = (void *)(long)skb->data;
    if ((void *)(data + 1) > (void *)(long)skb->data_end)
        return bpf_skb_load_bytes(skb, 0, frame, sizeof *frame);
    *frame = *data;
    return 0;
}

static __always_inline int dscp_of(struct start start) {
    if (start.type == bpf_htons(ETH_P_IP)) return bpf_ntohs(start.word) >> 2 & 63;
    if (start.type == bpf_htons(ETH_P_IPV6)) return bpf_ntohs(start.word) >> 6 & 63;
    return -1;
}

static __always_inline int is_colour(int dscp) { return dscp == FIRST_DSCP || dscp == SECOND_DSCP; }

static __always_inline void toggle(struct __sk_buff *skb, struct start start, __u16 bits) {
    int is_v4 = start.type == bpf_htons(ETH_P_IP);
    __be16 word = start.word ^ bpf_htons(bits << (is_v4 ? 2 : 6));
    // The checksum goes first. It is further in, so if it can be written then so can the word.
    if (is_v4 && bpf_l3_csum_replace(skb, ETH_HLEN + 10, start.word, word, 2)) return;
    bpf_skb_store_bytes(skb, ETH_HLEN, &word, 2, is_v4 ? 0 : BPF_F_RECOMPUTE_CSUM);
}

// This runs before the queue, so it may mark but must not count.
SEC("classifier") int mark(struct __sk_buff *skb) {
    struct frame frame;
    struct counts *count;
    struct port *port = find(skb->ifindex, &count);
    if (!port || skb->vlan_present || read_frame(skb, &frame)) return NEXT;
    int dscp = dscp_of(frame.start);
    if (is_colour(dscp)) __sync_fetch_and_add(&count->mishaps, CLASH);
    // A NIC discards flooded and multicast frames that its host does not want, which is not loss.
    __u8 *to = port->only_to;
    int is_wanted = !(to[0] | to[1] | to[2]) ||
                    (to[0] == frame.to[3] && to[1] == frame.to[4] && to[2] == frame.to[5]);
    __u8 colour = port->flags & DSCP;
    if (colour && dscp == 0 && is_wanted && is_leased(0)) toggle(skb, frame.start, colour);
    return NEXT;
}

static __always_inline void count_sent(struct sk_buff *skb, struct net_device *device, int sign) {
    struct counts *count;
    struct start start;
    __u16 size, segments = 0;
    if (device->nd_net.net->ns.inum != namespace || !find(device->ifindex, &count)) return;
    // The receiver counts no frame with a VLAN tag, which may not have been put in it yet.
    if (skb->vlan_all || bpf_probe_read_kernel(&start, sizeof start, skb->data + 2 * ETH_ALEN)) return;
    int dscp = dscp_of(start);
    if (!is_colour(dscp)) return;
    struct skb_shared_info *shared = (void *)(skb->head + skb->end);
    bpf_probe_read_kernel(&size, 2, &shared->gso_size);
    if (size) bpf_probe_read_kernel(&segments, 2, &shared->gso_segs);
    __sync_fetch_and_add(&count->sent[dscp == SECOND_DSCP], sign * (segments ?: 1));
}

// This runs after the queue, as the driver is offered the buffer.
SEC("tp_btf/net_dev_start_xmit") int offered(__u64 *args) {
    count_sent((void *)args[0], (void *)args[1], 1);
    return 0;
}

// A buffer that the driver refuses will be offered again. Any other may have been freed by now.
SEC("tp_btf/net_dev_xmit") int refused(__u64 *args) {
    if ((int)args[1] == TX_BUSY) count_sent((void *)args[0], (void *)args[2], -1);
    return 0;
}

// Only a frame to the nearest bridge cannot have come from beyond the link.
static __always_inline int is_probe(struct frame *frame) {
    __u8 *to = frame->to;
    return frame->start.type == bpf_htons(PROBE) && to[0] == 0x01 && to[1] == 0x80 && to[2] == 0xc2 &&
           !to[3] && !to[4] && to[5] == 0x0e;
}

SEC("classifier") int unmark(struct __sk_buff *skb) {
    struct counts *count;
    struct frame frame;
    struct port *port = find(skb->ifindex, &count);
    if (!port || skb->vlan_present || read_frame(skb, &frame)) return NEXT;
    if (is_probe(&frame)) {
        __sync_fetch_and_add(&count->probes, 1);
        return DROP;
    }
    int dscp = dscp_of(frame.start);
    if (!is_colour(dscp)) return NEXT;
    __u32 frames = skb->gso_size ? skb->gso_segs : 1;
    if (!frames) __sync_fetch_and_add(&count->mishaps, UNCOUNTED);
    __sync_fetch_and_add(&count->received[dscp == SECOND_DSCP], frames);
    if (port->flags & UNMARK && is_leased(UNMARK_NS)) toggle(skb, frame.start, dscp);
    return NEXT;
}

// The kernel lets only programs with a GPL-compatible licence read its structures.
char LICENSE[] SEC("license") = "Dual MIT/GPL";
