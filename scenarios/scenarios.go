// Package scenarios embeds the scenario that the demo plays.
package scenarios

import _ "embed" // For FlashSale.

// ReferenceCapacity is the group capacity, in operations per second, for which the files of this
// directory are written. Divide a measured capacity by it to get their rate scale.
const ReferenceCapacity = 100_000

// FlashSale is the content of flash-sale.yaml.
//
//go:embed flash-sale.yaml
var FlashSale []byte
