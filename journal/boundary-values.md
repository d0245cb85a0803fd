# Boundary values from a peer, at every kind of node

Such values had reached only an endpoint's process, and the other nodes only in the engine's simulation, which has no control plane.

The end-to-end test `boundary_values` runs mock peers with the real keys against unchanged daemons. Three act as the client and the earlier hops of a guard, a middle and an exit.
The fourth replaces the endpoint, so its frames reach the exit's outgoing link and its messages a real client. Each link enables a random half of 35 kinds of input, because one kind that closes
its circuit would hide the others. The test build checks for overflow.

Three runs of 100 s found no panic, and the network carried a stream afterwards. Each relay got about 140,000 inputs, but the client only 4,100, since it backs off after each teardown.
No mock acts as a client's guard; only the simulation sends a client arbitrary frames.

## Fuzzing

Each of the eight fuzz targets ran for 10 minutes on `f863997`, without a failure. `data_path` tried 33,258 inputs, `tls` 154,342, and the others 1.2 to 5.5 million each. Some fixes to the ends of streams and to the directory came later.
