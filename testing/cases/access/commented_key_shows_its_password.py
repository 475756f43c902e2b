#!/usr/bin/env python3
"""A password stands on the line after its key, and the key's line is commented out. With `split`, an editor has broken a password's line at a space instead.
"Passwords are never shown" (docs/configuration.md), so the error of `config check` must not quote it. CONTROL=1 keeps key and value on one line."""

from common import *

FORMS = [
    '[group]\na = { role = "client", # password =\n  "hunter2", hold_time = 2 }',
    '[group]\n# a = { role = "client", password =\n  "hunter2" }',
    '[group.a]\nrole = "clien"\n# password =\n  "hunter2"',
]
if "split" in sys.argv:
    FORMS = ['[group.a]\nrole = "client"\npassword = "correct horse\n  hunter2"']
found = []
for form in FORMS:
    if os.environ.get("CONTROL"):
        form = form.replace("\n  ", " ")
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(f"{ROUTER}{form}\n")
        file.flush()
        done = subprocess.run([STRATUS, "config", "check", file.name], capture_output=True, text=True)
    print(done.stderr)
    found += [form] * ("hunter2" in done.stdout + done.stderr)
print(f"FAIL: an error shows the password in {len(found)} of {len(FORMS)} forms" if found else "ok")
sys.exit(bool(found))
