package raftgroup

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
)

func TestAPositionKeepsItsFields(t *testing.T) { goldentest.Message[position](t, methodPosition, 2) }

func TestAResignationKeepsItsFields(t *testing.T) {
	goldentest.Message[resignation](t, methodResign, 2)
}
