# The send queue as the congestion signal

Every protocol answered silence with retries or further destinations. Under 802.11s those flood the mesh, and a flooded channel is as silent as a partition ([H264](bugs/H264-collapse-after-first-joins.md)).
The socket's send queue tells the two apart, so its stalls now limit all messages to silent peers.
