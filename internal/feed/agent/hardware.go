package agent

import (
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// Hardware returns what tells this machine from its clones, and outlasts a new installation: the addresses that its network
// cards were made with. Any one of them identifies it, so a card can be added. It returns nothing if there is none.
//
// A clone may have the same, unless the addresses are a maker's and the processor says that it runs under no hypervisor. Only x86 can.
func Hardware() (ids []string, copyable bool) { return hardwareIn("/sys", "/proc") }

var (
	processorFlags = regexp.MustCompile(`(?m)^flags\s*:.*`)
	// The second lowest bit of the first byte is set in an address that anybody may choose.
	chosenAddress = regexp.MustCompile(`^.[2367abef]|^00:00:00`)
)

func hardwareIn(sys, proc string) (ids []string, copyable bool) {
	cards, _ := filepath.Glob(filepath.Join(sys, "class/net/*")) // the pattern is valid
	byPlace := map[string]string{}
	for _, card := range cards {
		place, err := filepath.EvalSymlinks(filepath.Join(card, "device"))
		_, notVirtual := os.Stat(filepath.Join(place, "physfn"))
		// Cards on USB move between machines, and those of management controllers all have one address.
		if err != nil || notVirtual == nil || strings.Contains(place, "/usb") || readID(card, "type") != "1" {
			continue
		}
		if address := readID(card, "bonding_slave/perm_hwaddr"); address != "" {
			byPlace[place+" "+address] = address
		} else if address = readID(card, "address"); readID(card, "addr_assign_type") == "0" {
			byPlace[place+" "+address] = address
		}
	}
	// Only root can read the board's id. It comes first, as some hypervisors give every guest the same address.
	var withBoard, alone []string
	board := readID(sys, boardFile)
	for _, place := range slices.Sorted(maps.Keys(byPlace)) {
		if board != "" {
			withBoard = append(withBoard, board+" "+byPlace[place])
		}
		alone = append(alone, byPlace[place])
	}
	flags := strings.Fields(processorFlags.FindString(readID(proc, "cpuinfo")))
	copyable = len(flags) == 0 || slices.Contains(flags, "hypervisor") || slices.ContainsFunc(alone, chosenAddress.MatchString)
	return append(withBoard, alone...), copyable
}

const boardFile = "class/dmi/id/product_uuid"

// Board returns the id of this machine's board, which most hypervisors change in a copy, or nothing. Only root can read
// it, so the systemd unit copies it into the service's runtime folder at each start.
func Board() string { return boardIn("/sys", os.Getenv("RUNTIME_DIRECTORY")) }

func boardIn(sys, runtime string) string {
	id := readID(sys, boardFile)
	if id == "" && runtime != "" {
		id = readID(runtime, "board")
	}
	return strings.ToLower(id) // kernels differ in that
}

func readID(path ...string) string {
	text, _ := os.ReadFile(filepath.Join(path...)) // what cannot be read identifies nothing
	return strings.TrimSpace(string(text))
}
