# Announces each host's pods to Stratus. The Secret `stratus`, in Cilium's namespace for BGP secrets, has the key `password`.
apiVersion: cilium.io/v2
kind: CiliumBGPClusterConfig
metadata: {name: stratus}
spec:
  bgpInstances:
    - name: stratus
      localASN: 64512
      peers:
        - {name: stratus, peerASN: 64512, peerAddress: 198.18.0.1, peerConfigRef: {name: stratus}}
---
apiVersion: cilium.io/v2
kind: CiliumBGPPeerConfig
metadata: {name: stratus}
spec:
  authSecretRef: stratus
  families:
    - afi: ipv4
      safi: unicast
      advertisements:
        matchLabels: {advertise: stratus}
---
apiVersion: cilium.io/v2
kind: CiliumBGPAdvertisement
metadata:
  name: stratus
  labels: {advertise: stratus}
spec:
  advertisements:
    - advertisementType: PodCIDR
