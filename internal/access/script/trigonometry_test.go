package script

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// No C library rounds all results correctly, and their releases differ, so a few may differ in the last bits.
func TestTrigonometricFunctionsMatchARealServer(t *testing.T) {
	const argumentCount = 100
	reference := startReferenceServer(t)
	engine := newTestEngine(1 << 30)
	for _, name := range []string{"sin", "cos", "tan", "asin", "acos", "atan", "atan2", "sinh", "cosh", "tanh"} {
		random := rand.New(rand.NewPCG(1, 0))
		var resultCount, differenceCount int
		for batchIndex := range *programCount / 50 {
			arguments := []string{"0", "'-0'", "1", "-1", "1 / 0", "-1 / 0", "'nan'", "'-nan'", "5e-324", "710.4", "1.7e308"}
			specialCount := len(arguments)
			maxExponent := []int{1, 4, 30, 1000}[batchIndex%4]
			for len(arguments) < argumentCount {
				number := math.Ldexp(2*random.Float64()-1, random.IntN(2*maxExponent+1)-maxExponent)
				arguments = append(arguments, fmt.Sprint(number))
			}
			for index, sourceIndex := range random.Perm(argumentCount)[:argumentCount/4] { // Pairs of special arguments.
				arguments[argumentCount-1-index] = arguments[sourceIndex%specialCount]
			}
			source := fmt.Sprintf(`local x, y = {%s}, {}
				for i = 1, #x do y[i] = ('%%.17g'):format(math.%s(x[i], x[i %% #x + 1])) end
				return {ok = table.concat(y, ' ')}`, strings.Join(arguments, ","), name)
			reply, err := runSource(t, engine, testTimeout, source)
			require.NoError(t, err)
			actualResults := strings.Fields(reply[1:])
			for index, expected := range strings.Fields(reference.runSource(t, source)[1:]) {
				resultCount++
				if actualResults[index] != expected {
					differenceCount++
					expectedNumber, _ := strconv.ParseFloat(expected, 64)
					actualNumber, _ := strconv.ParseFloat(actualResults[index], 64)
					require.InEpsilon(t, expectedNumber, actualNumber, 0x1p-50, "%s(%s)", name, arguments[index])
				}
			}
		}
		t.Logf("%s: %d of %d results differ", name, differenceCount, resultCount)
		if !strings.HasSuffix(name, "h") { // The hyperbolic functions of C libraries differ more.
			require.Less(t, differenceCount, resultCount/100, name)
		}
	}
}
