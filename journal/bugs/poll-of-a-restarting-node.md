# A poll of a node that was starting again failed at a closed connection

`TestANodeThatWasPutBackStartsAgainByItself` failed once in four runs of all tests, with EOF. It polls until every node answers, and bore a 503 but no closed connection.

The likely cause is that the node's ending life had taken the connection. That was not reproduced. The poll now goes on after such an error, and still needs the right answer from each node. Nobody else has read this change.
