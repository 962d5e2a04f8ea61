# Many machines

## Question

On one 32-core host, eight senders caught up only 3.9 times as fast as one. The simulated servers, the
load, the link emulator and both sites share that host's cores, so it cannot show whether fidsync or the
host is the limit. It also cannot hold 100 million files, which need about 90 GB in the simulator, or
generate 160,000 changes/s. With source servers, clients, senders, receivers and a distributed S3 store
on separate machines, in two sites 4 ms apart:

1. Do 16 senders and receivers catch up 6.5 times as fast as 2?
2. Is the p99 age within 10 s with 100 million files, 32 shards and 160,000 changes/s?
3. Is the age within 20 s after a power loss of a sender's machine, a receiver's and an S3 node?
4. Does a restart take as long with 100 million files as with 1 million?
