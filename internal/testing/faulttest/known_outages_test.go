//go:build !race

package faulttest

import (


)
