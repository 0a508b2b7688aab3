// Carries a frame across a cable, counts payload, and loses what it is told to. wire.py compiles and drives it.
//
// It hands the frame straight to the far end. To send it again would run the tracepoints of every
// agent on this kernel, and charge the first sender for them, as no real cable does.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/in.h>
#include <linux/pkt_cls.h>
#include <bpf/bpf_helpers.h>

#define MILLION 1000000
#define IP_BYTES 20
#define UDP_BYTES 8

// One word, so that it changes all at once.
union rule {
    __u64 word;
    struct { __u32 ppm; __u16 run; __u8 large_only, is_fault; };
};

struct way {
    __u64 leaves_by; /* The interface whose peer is the far end. */
    union rule rule;
    __u64 place; /* In the cycle of runs. */
    __u64 payload, lost;
    __u64 rest_of_line[3];
};

// By the index of the interface that a frame arrives on.
struct {
    __uint(type, BPF_MAP_TYPE_ARRAY);
    __uint(map_flags, BPF_F_MMAPABLE);
    __uint(max_entries, WAYS);
    __type(key, __u32);
    __type(value, struct way);
} ways SEC(".maps");

static __always_inline int is_payload(struct __sk_buff *skb) {
    __u8 protocol, kind;
    return skb->protocol == __builtin_bswap16(ETH_P_IP) &&
           !bpf_skb_load_bytes(skb, ETH_HLEN + 9, &protocol, 1) && protocol == IPPROTO_UDP &&
           !bpf_skb_load_bytes(skb, ETH_HLEN + IP_BYTES + UDP_BYTES + KIND_OFFSET, &kind, 1) &&
           kind != HOST_PROBE;
}

static __always_inline int is_lost(struct way *way, union rule rule) {
    if (!rule.ppm) return 0;
    if (rule.run <= 1) return bpf_get_prandom_u32() % MILLION < rule.ppm;
    return __sync_fetch_and_add(&way->place, 1) % ((__u64)rule.run * MILLION / rule.ppm) < rule.run;
}

SEC("tc") int carry(struct __sk_buff *skb) {
    __u32 index = skb->ifindex;
    struct way *way = bpf_map_lookup_elem(&ways, &index);
    if (!way) return TC_ACT_SHOT;
    union rule rule = {.word = *(volatile __u64 *)&way->rule.word};
    int is_large = skb->len > ETH_HLEN + LARGE_BYTES;
    if (is_large && is_payload(skb)) __sync_fetch_and_add(&way->payload, 1);
    if ((is_large || !rule.large_only) && is_lost(way, rule)) {
        if (rule.is_fault) __sync_fetch_and_add(&way->lost, 1);
        return TC_ACT_SHOT;
    }
    // Its address is the far end's, and was just found not to be the wire's.
    if (skb->pkt_type == PACKET_OTHERHOST) bpf_skb_change_type(skb, PACKET_HOST);
    return bpf_redirect_peer(way->leaves_by, 0);
}
