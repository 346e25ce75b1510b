package cli

import (
	"os"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestARestoreTakesTheSoundPartsOfAFileAndFails(t *testing.T) {
	t.Parallel()
	_, file, answer := backedUp(t)
	data, err := os.ReadFile(file)
	if err != nil {
		t.Fatal(err)
	}
	data[len(data)-1] ^= 1
	if err := os.WriteFile(file, data, 0o600); err != nil {
		t.Fatal(err)
	}
	fresh := operator{t, nodetest.Start(t, 3)}
	fresh.says(exitFailed, "restore --check "+file, "takes its sound parts")
	fresh.says(exitFailed, "restore "+file, file+" is damaged from byte")
	fresh.says(0, "machines vouch --yes", "Vouched for")
	fresh.expect(0, firstHour, answer)
}
