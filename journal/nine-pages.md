# A manual of nine pages

**The problem.** The manual had fifteen pages of 27,000 words before its reference, and one of them was five guides in one. A newcomer could not tell what to read.

**The decision.** The README and eight pages have 11,300 words, and follow a user's jobs: a first answer, concepts, an agent, Prometheus, history, asking, running and backing up, and troubleshooting. All else is reference.

| option | verdict |
|---|---|
| Write nine short pages anew, and keep the old ones as reference | Each fact would stand twice, and the copies would drift. The tested examples would have to be doubled too |
| **Move whole sections, and write only the joins** | Taken. No fact was cut. Links were rewritten by their headings, and the tests that quote the manual only name other pages |

Backups and corrections are each in two places now. The nine pages have what everybody does, such as the nightly commands and retiring a dead machine, and the reference has the rest.

The page of known issues still names earlier versions, since some of its bugs need data that those wrote. So do the pages on formats.

**A newcomer followed it.** A model that had not seen the project went from the demo, through the Debian package, to a secure cluster with two sites, an alert, two wide totals and a restore. Every step worked.
Ten sentences had misled it, and are mended. The worst did not say that spools can take five minutes to send again after a restore. It had no systemd, and did not open the page in a browser.
