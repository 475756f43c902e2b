# Peers every host with Stratus. calico-node must be allowed to read the Secret `stratus`, in its own namespace.
apiVersion: projectcalico.org/v3
kind: BGPPeer
metadata: {name: stratus}
spec:
  peerIP: 198.18.0.1
  asNumber: 64512
  password:
    secretKeyRef: {name: stratus, key: password}
# Once every session is up, set `nodeToNodeMeshEnabled: false` in the BGPConfiguration `default`.
