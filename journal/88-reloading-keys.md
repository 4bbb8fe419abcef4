# Reloading certificates and users, and reading what people type

**The problem.** A node read its keys once. Renewed certificates were ignored, so at the old ones' end every client was locked out while `/readyz` said ok.
SIGHUP, which renewal hooks send, ended the node, and the shipped unit left it down. A revoked user went on writing.

| How to notice a change | Why, or why not |
|---|---|
| SIGHUP alone | Nothing sends it to a pod whose secret has changed. |
| inotify | It needs special cases for renames, for Kubernetes's swapped links and for network file systems. |
| Poll the modification time | `cp -p` and `rsync` keep it. |
| **Poll a digest of the contents, and obey SIGHUP** | Chosen. Four small files, twice a second. |

A change is loaded only once two polls have seen the same bytes. Half of a users file is a valid file, and would revoke the other half.
The three TLS files are one unit, checked as at a start. So a certificate that arrives before its key or its authority is refused, and is taken when the rest has come.

**A revoked connection** is ended as in a graceful stop, and not closed at once. A gateway that has a new secret would otherwise send its unanswered writes again.

**Lanes between nodes** live for months, so dropping a leaked authority must end those that it let in. Closing a lane at the receiver loses the frames in it, and honest lanes would be hit too, having shown their old certificates.
So at each reload a node ends its own lanes with the goodbye that idle lanes use, which no peer takes for a death. By the time that the old authority is dropped, only a stranger's lanes still rest on it.

**Numbers.** `--memory-limit 1,5GiB` meant 15 GiB, since the library drops commas. Looking for others of the kind found `--groups 010`, which was 8, and `1.500MB`, which much of the world writes for 1,500.
One wrapper round every numeric flag refuses all three. The first version also refused `1.234s`, which is how Go programs print durations, so that form stays.

**An unknown `VERDICT_` variable** gets a warning. Refusing to start was the first plan, but Kubernetes sets a dozen such variables for a service named `verdict`, and gateways have their own.

## The independent check

By a model that did not write this.

- **Reloading under load.** 200 SIGHUPs to each of three nodes, 20 ms apart, caused no election and no wrong count. Nor did 12 more while the users file was being rewritten.
- **A race, found by reading.** The files were read once for the digest, and again to load them. If a file was rewritten with the same text in between, half of it could stay in force, and no poll would see a change.
  Those 12 rounds did not hit it. A load now takes the bytes of the digest (TestAFileThatIsRewrittenDuringALoadIsNotTakenByHalf).
- **SIGHUP ended a proxy that was still starting,** also by reading. It is now ignored until then, as at a node.
- **Files as people save them.** Of 65 variants of the users, secret, authority, key and settings files, none was misread. 52 gave the same result, and 2 that lack a setting gave its default.
  11 were refused, each with the file's name: empty files or values, lines that end in a lone carriage return, and bad TOML.
- **Numbers.** `--memory-limit 0.5` was rounded to 0, which means no limit. `config set` took `1.500ms`, which the flag refuses. Both are now refused.
