# 535. An archive without its last files

**Problem.** With its last segments gone, an archive restored without `--until`, and the command exited with 0 ([tail-1](bugs/tail-1-an-archive-without-its-last-files.md)).
A segment names only the one before it. The likely way there is a copy that was interrupted: `rsync` and `aws s3 sync` go by name, so the last segments come last.

| Evidence | Verdict |
|---|---|
| A later segment, base or patch that a header names | It was checked already. No header names a later segment. |
| The number in a later base's name | A wrong first idea. An archiver that has lost segments uses their numbers again, so a sound archive would be refused until it had passed that number. |
| **The date in a later base's header** | Built. It also serves archives of b01ab46a, but only if a base was begun in the lost part. |
| **A mark that sorts before the segments** | Built. At each listing, every 5 s, the archiver creates the empty file `reach-NUMBER-MILLIS` and removes the last one. |
| A mark of a clean stop | A disaster leaves none, so every restore that matters would be refused. |
| The time of the restore | A restore a day after the disaster is right, and works today. The command now prints the age. |

Either file refuses the restore if it is beyond the last segment, and dated more than two intervals and 3 s after the last cut. The error names it, and the `--until` that accepts the loss. `--verify` fails too.
Without `--until`, a restore now says where the archive ends and how long ago, before the replay. It does so on standard error, so also with `--json` and `--tag`.

**What cannot be noticed.** Let A be an archive at 10:00, whose archiver is then killed. Let B be the same archive an hour later, with every file from after 10:00 removed. B has no file that A lacks, and A must restore.
The nodes cannot help, since the restore is for when they are gone. So a rolled-back volume passes, as do the last 10 s or so, and a copy without the mark.

**Cost.** Two small requests to the store every 5 s. A store that lets nothing be removed keeps about one empty file for five segments. Earlier releases ignore the marks.
