package cli

import (
	"runtime"
	"strings"
	"testing"
)

func TestVersionIsACommandAndAFlag(t *testing.T) {
	for _, arg := range []string{"version", "--version"} {
		var out strings.Builder
		if code := Main(t.Context(), []string{arg}, &Console{Out: &out, Err: &out}); code != 0 || !strings.Contains(out.String(), runtime.Version()) {
			t.Errorf("%s exited with %d: %s", arg, code, &out)
		}
	}
}
