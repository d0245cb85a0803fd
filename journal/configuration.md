# Configuration files

An operator's first contact with a daemon is usually an error in its file. The aim was that every error
names the file, line, key and cause, and that nothing is guessed.

## One flat file, several structs

Four daemons share some keys. Of these options only the last was built.

| Option | Objection |
|---|---|
| `#[serde(flatten)]` | It buffers values, so errors lose their position, and it excludes `deny_unknown_fields` |
| One struct with every key optional | A client would silently accept `exit_policy` |
| A macro that repeats the shared fields | The shared checks would be repeated too |
| Parse once per section, and check the keys against the union | Several passes over a small file |

Checking keys first also fixes the order of errors: a misspelled required key is reported as unknown,
with a suggestion, and not as missing.

## Units

`Mbps`, `mbps`, `mbit`, `Mb/s`, `MB/s` and `MBytes` each have one usual meaning, and are accepted.
`mb/s` and `MBPS` do not, and the error would be a factor of eight, so they are refused. So is a comma.

## What testing found

48 variants of the packaged relay and client files (encodings, line ends, spacing, stray text) gave no
silent misreading: 29 had the same result, 2 lacked a key on purpose, and 17 were refused. One message
was misleading: a no-break space after `=` gave "missing opening quote". Errors now name no-break spaces
and typographic quotes.

The first version quoted the whole line of a syntax error. That would have put an unquoted
`family_secret` in the log at a failed reload, so it now takes only the key from the line.

## Reload is all or nothing

The first draft applied what it could and warned about the rest. The daemon would then run on a mixture
of two files that `check-config` cannot show, and every crate would have to ignore a changed
`testing_network` correctly. Refusing the reload is one comparison in one place. Its cost is that a
pending change of `listen` blocks other changes until the restart.
