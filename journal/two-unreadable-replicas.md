# Two replicas that cannot read a file

A replica gave up an unreadable file at its start only while both peers served. So two with such a file waited for each other, though two with damaged files of different days repair each other.

| option | verdict |
|---|---|
| give up after a longer wait | Both may give up the same day, and a passing fault of storage becomes a stop that needs an operator |
| send a status that names the loss | Peers would hear the replica, and no longer fence it out |
| **name the day in a pull's refusal that answers no request** | Chosen. Only a proved disk does so, and each gives up one file. Rule 17 then does the rest, unchanged |

Files of the same day, several files, and a rebooted peer still wait: the file may be the last copy.
