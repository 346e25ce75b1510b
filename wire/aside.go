package wire

import "strings"

const asideSuffix = "/aside"

// AsideOf names the target that keeps those samples of a stream or a target which cannot count. Its period is a millisecond, and
// each of its readings has an epoch of its own, so they may come in any order.
func AsideOf(metric string) string {
	if named, is := ParseSubstitute(metric); is {
		metric = named.For
	}
	name := TargetPrefix + strings.TrimSuffix(strings.TrimPrefix(metric, TargetPrefix), asideSuffix)
	return strings.ToValidUTF8(name[:min(len(name), MaxNameBytes-len(asideSuffix))], "") + asideSuffix
}

// AsideTarget returns the declaration of such a target.
func AsideTarget() *Target { return &Target{Profile: []Rule{{Pattern: ".+"}}, Aside: true} }
