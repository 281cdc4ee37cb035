package wire

// ForcedTermGap is the least by which a forced recovery raises a group's term. A group with a lower term has had none.
const ForcedTermGap = 1 << 16
