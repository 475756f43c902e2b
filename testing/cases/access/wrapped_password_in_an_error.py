#!/usr/bin/env python3
"""A password stands on the line after its key, in ways that `apply` takes, and that line has a mistake too. "Passwords are never shown" (docs/configuration.md),
so the error of `config check` must not quote it. CONTROL=1 keeps key and value on one line."""

from common import *

FORMS = [
    '[group]\na = { role = "client", password = # changed in May\n  "hunter2", hold_time = 2 }',
    '[group]\na = { role = "client", password\n  = "hunter2", hold_time = 2 }',
    '[group]\na = { role = "client", "password" =\n  "hunter2", hold_time = 2 }',
    '[group.a]\nrole = "client"\npassword = """\n' + "hunter2" + '\\q"""',
]
found = []
for form in FORMS:
    if os.environ.get("CONTROL"):
        form = re.sub(r'( # changed in May)?\n(?=  [="]|hunter2)', "", form)
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(f"{ROUTER}{form}\n")
        file.flush()
        done = subprocess.run([STRATUS, "config", "check", file.name], capture_output=True, text=True)
    print(done.stderr)
    found += [form] * ("hunter2" in done.stdout + done.stderr)
print(f"FAIL: an error shows the password in {len(found)} of {len(FORMS)} forms" if found else "ok")
sys.exit(bool(found))
