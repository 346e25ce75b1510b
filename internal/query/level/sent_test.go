package level

import "testing"

func TestSentCurvesStayWithinTheirMemory(t *testing.T) {
	s, packed := NewSent(), make([]byte, sentBytes/10)
	for day := range int64(30) {
		s.keep(sentKey{midnight: day}, packed)
		s.keep(sentKey{midnight: day}, packed)
		s.find(sentKey{})
	}
	if s.curves.Len() != 9 || s.find(sentKey{}) == nil || s.find(sentKey{midnight: 29}) == nil {
		t.Errorf("the curves of %v are kept, and not the first and the last eight", s.curves.Keys())
	}
}
