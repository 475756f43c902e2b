//! One node: sessions, journals, shards and export, without I/O.
