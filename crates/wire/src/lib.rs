//! Ethernet, IP and neighbour discovery for the service address.
