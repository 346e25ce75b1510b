package marker

import (
	"os"
	"strconv"
)

// Folder is a [Host] that keeps each marker in a file. It must be in memory, as /run and /dev/shm are.
type Folder string

// UsersFolder is the same for all of a user's processes, however they are started, and needs no privilege.
func UsersFolder() Folder { return Folder("/dev/shm/lacuna-" + strconv.Itoa(os.Geteuid())) }
