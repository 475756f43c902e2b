# An image, Kubernetes, and nodes with DNS names

**The problem.** A tester who tried Stratus as an operator found that its Dockerfile did not build, that no page named Calico, Cilium or MetalLB,
that a node's address could not be a name, and that a node with a new address left the cluster `degraded`. A pod has a new address whenever it moves.

## Who may create the cluster

A cluster begins only by `cluster create`, which draws an id. A StatefulSet must run that once, and an empty disk cannot tell a new cluster from a lost volume.
Only the last option was built; the others fell by reasoning.

| option | why not |
| --- | --- |
| Pod 0 creates if its disk is empty and no other pod answers | A lost volume behind a partition creates a second cluster. |
| The first state comes in a Secret | With all volumes lost, the old id returns with version 1. |
| A Job on pod 0's volume | Tools that reapply manifests run it again. |
| Pod 0 creates if the Secret with the id is missing | Losing the Secret becomes leave to create, and RBAC cannot limit `create` to one name. |
| **The operator names a `founder` in a Secret, and that pod swaps the key for `id`** | Chosen. A JSON patch with `test` succeeds once. Whatever is missing, pods wait. |

A Secret's volume lags, so the founder tries the patch as a dry run before it touches its disk. If its volume is lost between the swap and the first start,
no cluster forms, and the operator names a founder again.
We first wrote that one surviving volume is enough. The check showed the nodes waiting, as they should, so the key `options` carries `--from` for a restore.

## Names

| option | result |
| --- | --- |
| Resolve when the configuration is read | Parsing would do I/O, and nodes would disagree on one version. Not built. |
| Resolve on a timer, and replace the dialer's addresses | A new address replaces all six connections, so a late or rotating answer would break sound links. Not built. |
| **Resolve only to make a connection** | Chosen. The certificate says who has answered, so a wrong address costs one attempt. |

- A node's hello has its name and its present address, so the others follow a move without waiting for their resolvers' caches.
- Under Calico the cluster's DNS runs on the pod network, whose routes come from the reflector. So nodes save the addresses at which they last saw each other, and start from those.
- Debian's `/etc/hosts` maps a machine's own name to 127.0.1.1. A node refuses to listen there, and says why.
- A hand-over's messages keep IP addresses, so 4833e38c needs no change. `second_address` stays an IP address: the spare path should not rest on DNS.
- Under `routed` steering a named node's BGP identifier comes from its name, as an IPv6 node's does.

## What was run

`make image` builds the Dockerfile with buildah 1.28, on bases made with debootstrap and the machine's Rust, without LTO. It then runs the guide's own commands against
Kubernetes 1.34's API server, scheduler and controllers. A stand-in plays the kubelets, and dnsmasq serves the real EndpointSlices. Two BIRDs peer with TCP-MD5, one from a pod's own host.
`testing/image/check.py` lists the faults. It passed three runs of three, each 3.5 minutes after the build. `named_nodes_hand_over.py` moves sessions from 4833e38c to named nodes and back.
Cilium 1.18.2's and MetalLB 0.16.2's definitions accepted the examples, once, by hand.

**Not run.** Debian's crun 1.8.1 refuses a machine whose control groups are in hybrid mode, so no container runtime ran the image: buildah used its chroot isolation, and the stand-in uses
`unshare`, `chroot` and `setpriv`. Calico's definitions were not to be had, so its example is unchecked. No real kubelet, volume driver, seccomp profile or memory limit was in play.
A SIGTERM in the few milliseconds before the script or the program has its handler is lost, as for any container's first process; the pod then serves until it gets another.
A pod cannot raise its heartbeat thread's priority, as the systemd unit lets a node do; what that costs on a busy host is not measured.
