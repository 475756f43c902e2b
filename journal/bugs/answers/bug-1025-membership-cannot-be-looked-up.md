# Bug 1025: a membership could not be looked up as it is printed

**Who found it.** A tester of previews and answers.

**How it showed.** `why` said `never-received` of one that the peer held.

**The cause.** The text was first tried as an address, with `/32` appended, and that is another membership.

**The fix.** It is first tried as it stands.

**The tests.** `a_whole_key_asks_for_itself_and_an_address_for_its_longest_match` fails without the fix. The case is `membership_cannot_be_looked_up.py`.

**The cost.** None.
