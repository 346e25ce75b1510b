# A poll of a node that was yet to listen failed at a closed connection

`TestANodeThatWasPutBackStartsAgainByItself` failed once in four runs of all tests, with EOF. It polls until every node answers, and bore a 503 but no closed connection.

The first guess was that the node's ending life had taken the connection. That was not reproduced, and the poll was changed to go on after any such error.

**Second reading: that change was less strict, and is undone.** Several other tests share the poll, and it asks nodes that never restart too. So it would have hidden a node that drops a connection or cuts a reply short.

**The cause is the test's, and the guess was wrong.** The test starts the node in a goroutine, and polled at once. The test cluster holds each port while its node is stopped, and closes every connection until the node listens.
With that goroutine delayed by 200 ms, the old test failed with EOF in 3 of 3 runs. An ending life cannot do it: the second poll begins after the new life has answered a peer, and a node takes its clients' port before its peers'.

**Fix.** The test waits until the node listens, and the poll again fails at any closed connection. That passed 10 of 10 runs with the delay, and 60 of 60 without. The product is unchanged.
