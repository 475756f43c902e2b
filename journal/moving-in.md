# How far can another reflector's configuration be trusted to translate?

Not far, so there are two tools, and the second checks the first.

**`import` never guesses.** A statement is translated, is on a list of those that need no translation, or is reported with its line. Each reader resolves
inheritance and its router's defaults for every neighbour, and one shared step then finds what a group's peers have in common. Translating group by group would have kept
more of the file's shape, but the three routers inherit in three ways. The three readers are small and written by hand, as we know of no library for any of these formats.

Some of what routers do is in no statement, and is translated all the same. FRR's outbound route maps do not change reflected routes unless that is allowed. Junos asks only
the longest of a term's route filters. A pattern of BIRD's also matches shorter prefixes. One network written for all three must give the same verdicts in `crates/migrate/tests`.
When these readers were written, for [the shelved patch](shelved-work.md), one more check was made by hand, which has not been repeated. Against a running BIRD with a filter of nested `if`s and functions, fed 97,263 random routes, the import accepted the same 24,024 with the same attributes. That run also showed that BIRD's users
keep their sets in local variables, and that BIRD dumps each family with a peer index of its own, and with no flags on the attributes that a filter has set. The samples had shown none of that.

**Unknown means listed.** The first readers passed over whatever lay outside their BGP sections. A trial by a new user showed the price: Junos's RPKI and BMP servers vanished without a word, and a file of IOS XR,
which also has `router bgp`, came out as a success. Now only sections that are known by name count as unrelated, and their line numbers are printed. A file that shows another router's syntax, ends inside braces or yields no peer is refused.
Classic IOS would mostly parse as FRR, but its defaults for communities and eBGP policy differ, so it is refused too where its marks show.

**`compare` asks the running cluster,** and does not work out what a configuration would do. An MRT dump has routes only as they are after the other's import policy, so ours could not be run on them.
And the commonest fault of a migration, a router that has no session with the cluster yet, shows only in a running one.

A dump does not mark the best path, and FRR's has no extended communities. So dumps compare sets of paths, and a session compares what is sent. The dump is read with the nodes'
own decoder, by making each entry into an UPDATE. The lab's MRT library would have done too, but the judge must share no code with the program.
