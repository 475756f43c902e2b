# Announces every address pool to Stratus. The Secret `stratus` has the type kubernetes.io/basic-auth, and the key `password`.
apiVersion: metallb.io/v1beta2
kind: BGPPeer
metadata: {name: stratus, namespace: metallb-system}
spec:
  myASN: 64512
  peerASN: 64512
  peerAddress: 198.18.0.1
  passwordSecret: {name: stratus, namespace: metallb-system}
---
apiVersion: metallb.io/v1beta1
kind: BGPAdvertisement
metadata: {name: stratus, namespace: metallb-system}
spec:
  peers: [stratus]
