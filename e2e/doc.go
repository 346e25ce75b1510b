// Package e2e holds the end-to-end tests. Those in the folder scripts can be
// read without knowing Go: each runs a real cluster and tells one story, in the
// language of testscript with the commands below. A leading ! means that the
// command must fail; "stdout" and "stderr" match a pattern against what the last
// command printed, and "cmp" compares it with a file at the end of the script.
//
// The cluster:
//
//	cluster N [secured] [retention=D]   start nodes n1, n2, … and wait until they are ready
//	down NODE…, up NODE…                stop or start nodes; up does not wait
//	ready                               wait until every running node is ready
//	wipe NODE                           stop a node and empty its disk
//	copydisk NODE, olddisk NODE         copy a stopped node's disk; put that copy back
//	isolate NODE, heal                  cut a node off from its peers; mend all links
//	eventually COMMAND…                 repeat one of these commands until it succeeds
//
// A small world, in which machines have one metric, jobs, with a period of one
// minute and limits 0 and 10. Reading k has the value k, and is taken in minute k−1:
//
//	declare NODE SITE MACHINE…          declare machines that start at minute 0
//	write NODE MACHINE 1-3 7 [value=V]  send readings by number
//	mark NODE MACHINE N MINUTE          say that N readings were taken before a minute
//	ask NODE [NAME=VALUE…]              sum the first ten minutes, and print the whole answer
//
// Anything else:
//
//	http STATUS NODE METHOD PATH [FILE | 'JSON' | 'Header: value']…
//	token NAME ROLE [SITE…]             make a token, and keep it in $NAME
//	confined NODE WORD…                 read in every way that there is, and find none of the words
//	lacuna ARG…                         run a command of the program against the cluster
//
// Every reply is also checked against the OpenAPI file. $T0 is minute 0, $T1
// minute 1 and so on to $T10; $NOW is the present minute; $TOKEN is sent if it
// is set, and is at first a secured cluster's administrator's token.
package e2e
