//! BGP messages, attributes and error verdicts.
