// Package temptest, once it is imported, puts the temporary folders of tests in memory, unless TMPDIR is set. Making and syncing
// the files of short-lived clusters takes a disk more time than all that the tests do with them.
package temptest
