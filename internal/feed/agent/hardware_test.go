package agent

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestHardwareIsTheAddressesThatCardsWereMadeWith(t *testing.T) {
	sys := t.TempDir()
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	put := func(path, text string) {
		must(os.MkdirAll(filepath.Dir(filepath.Join(sys, path)), 0o700))
		must(os.WriteFile(filepath.Join(sys, path), []byte(text+"\n"), 0o600))
	}
	card := func(name, place, assigned string) {
		put("class/net/"+name+"/address", name+"'s")
		put("class/net/"+name+"/addr_assign_type", assigned)
		put("class/net/"+name+"/type", "1")
		if place != "" {
			put(place+"/vendor", "")
			must(os.Symlink(filepath.Join(sys, place), filepath.Join(sys, "class/net", name, "device")))
		}
	}
	card("bridge", "", "0")
	card("dock", "devices/pci0/usb1", "0")
	card("random", "devices/pci1", "1")
	card("function", "devices/pci2", "0")
	put("devices/pci2/physfn", "")
	if got, _ := hardwareIn(sys, sys); got != nil {
		t.Errorf("got %q", got)
	}
	card("added", "devices/pci4", "0")
	card("bonded", "devices/pci3", "3")
	put("class/net/bonded/bonding_slave/perm_hwaddr", "permanent")
	if got, _ := hardwareIn(sys, sys); !slices.Equal(got, []string{"permanent", "added's"}) {
		t.Errorf("got %q", got)
	}
	put("run/board", "BOARD")
	if got := boardIn(sys, filepath.Join(sys, "run")); got != "board" {
		t.Errorf("from the unit, got the board %q", got)
	}
	put("class/dmi/id/product_uuid", "board")
	if got := boardIn(sys, ""); got != "board" {
		t.Errorf("as root, got the board %q", got)
	}
	if got, _ := hardwareIn(sys, sys); !slices.Equal(got, []string{"board permanent", "board added's", "permanent", "added's"}) {
		t.Errorf("as root, got %q", got)
	}
	for _, c := range []struct {
		processor, address string
		copyable           bool
	}{
		{"flags\t: fpu sse", "3c:ec:ef:01:02:03", false},
		{"flags\t: fpu hypervisor sse", "00:50:56:01:02:03", true},
		{"flags\t: fpu sse", "52:54:00:12:34:56", true},
		{"Features\t: fp asimd", "3c:ec:ef:01:02:03", true},
	} {
		put("cpuinfo", "processor\t: 0\n"+c.processor)
		put("class/net/added/address", c.address)
		put("class/net/bonded/bonding_slave/perm_hwaddr", "3c:ec:ef:01:02:04")
		if _, copyable := hardwareIn(sys, sys); copyable != c.copyable {
			t.Errorf("got %v for %+v", copyable, c)
		}
	}
}
