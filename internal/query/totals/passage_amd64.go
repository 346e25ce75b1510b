package totals

import "golang.org/x/sys/cpu"

var hasPassKernel = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VBMI && cpu.X86.HasBMI2

// passKernel adds a record to the sums of the edges of n stops, which is not 0.
//
//go:noescape
func passKernel(p *passage, r *record, c *cast, stops *stop, n int)
