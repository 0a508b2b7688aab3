"""A routed, rail-optimised fabric of Linux leaves and spines, made of network namespaces.

The switches run FRR and hash the five-tuple, and every port has a queue. Every cable passes through
one more namespace, the wire, where an eBPF program counts payload and drops single frames. No packet
leaves the namespaces. It needs root, FRR, Clang, libbpf and Linux 6.6, and the job needs NumPy.
"""
