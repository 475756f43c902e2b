# Bug 265: `config check` printed a misplaced password

**Who found it.** A tester of the commands and the API.

**How it showed.** With `password` under `[igp.costs]`, or `password_file` directly under `[group]`, the error said `invalid type: string "the password"`.

**The cause.** Only the excerpt of the line was masked. The parser's own message quotes a value that does not fit.

**The fix.** That message loses its value, whatever the key. The excerpt still shows any value that is no password.

**The test** is `nor_is_one_that_stands_in_the_wrong_section`, which puts a password into every section, and the case `password_in_an_error`.

**The cost.** None.
