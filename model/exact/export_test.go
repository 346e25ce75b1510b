package exact

// Accelerated lets tests run the portable code too.
var Accelerated = &accelerated
