# ST29: Every gateway stays connected to etcd

**State:** open.

**Found by.** The testing of starts, at `7c2265bb`, whose lines are cited. No fix has been tried.

(D97). 3/3, 0/2. With no fault, 27 connections stay, not 2. A watch's request stream never ends (`etcd/channel.rs:153`), and keeps its connection open. Fix: shut the socket on drop.

**Test.** `audit/repros/starts/ST29-every-gateway-stays-connected-to-etcd.py`.
