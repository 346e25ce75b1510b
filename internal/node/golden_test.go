package node

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
)

func TestAStatusReportKeepsItsFields(t *testing.T) { goldentest.Message[report](t, methodStatus, 5) }
