# Bug 1770: a prompt PE was sent a moved MAC's withdrawal first

**How it showed.** `stratus-lab run scenarios/services.toml --seed 7741` broke I8. A small case then had 97, 235 and 705 gaps in 4,000 moves.

**The cause** had two parts. Once 16 tenants shared a MAC and one left, the index of siblings placed a moving route in another tenant's home.
And output that is shared by route target put announcements first only within each home.

**The fix.** Such output has all its announcements first, and [export keeps the order](../../withdrawal-order.md) wherever two routes lie. The index is gone.

**The test.** `a_link_has_its_announcements_first_whatever_their_homes`, and `prompt_client_gets_a_macs_withdrawal_first.py`.
