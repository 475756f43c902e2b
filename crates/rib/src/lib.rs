//! Route tables, best path and export.
