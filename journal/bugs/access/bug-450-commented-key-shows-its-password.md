# Bug 450: an error quoted a password whose key was commented out

**Who found it.** A tester of the fix of [bug 430](bug-430-wrapped-password-in-an-error.md).

**How it showed.** With `# password =` on one line and the value on the next, `config check` printed the value. So it did, as always, with the end of a password that an editor had broken at a space.

**The cause.** That fix went by tokens alone, which leave comments out. The check that it replaced had gone by the text.

**The fix.** A line after one that says `password` is not quoted if that ends in the sign, or if it is neither a setting nor a heading.

**The test.** Two more forms in `no_excerpt_shows_a_value_whose_key_is_on_an_earlier_line`, and the case `commented_key_shows_its_password`, also with `split`.

**The cost.** None.

**What is left.** A password that stands where nothing says that it is one cannot be told from any other mistake. Of 6,163 edits of one character, a tester found one that still shows it: `password =[` before the end of a line.
