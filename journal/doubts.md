# Doubts that were tried

## A flood by one who can read sequence numbers

A peer flooded 1 and 300 sessions of its own with the right numbers, while blind forgeries made twenty bystanders count as flooded (`flood_with_known_numbers`). At up to 250,000 packets a second no bystander lost its session.
A test of a door did show that they could be stopped, which is [bug 120](bug-120-flood-with-known-numbers.md).
