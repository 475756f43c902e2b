//! Namespaces, processes and faults for the lab.
