//go:build deep

package sim

import (
	"io"
	"strconv"
	"testing"
)

// onceFailed has every seed that has ever failed, in any kind of run. Add each new one, and remove none.
// A change to the product changes a seed's history, so a bug that a seed finds also needs a story in testdata.
var onceFailed = []uint64{
	2, 12, 31, 33, 160, 192, 224, 256, 263, 405, 423, 640, 681, 1200, 1295, 1417, 1457, 1598, 1817, 2080, 2130, 2604, 2726, 2897, 3004, 3099, 3633, 4306, 5091, 6112, 6353, 29893, 31939, 51036,
	222465, 266128, 292327, 301488, 311664, 333840, 339608, 348743, 352288, 355840, 357120, 363488, 371927, 372026, 374272, 377332, 385680,
	1001664, 1004560, 1004976, 1021488, 1021938, 1022752, 1024304, 1032561, 1060471, 1116432, 1155367, 1166240, 8067104, 9007536, 9104917,
	31008267, 309457688, 422646265, 600039284, 600040131, 700004800, 700007533, 700012881, 771300273, 800008770,
}

// failedWithClones has those that have failed only in TestClones.
var failedWithClones = []uint64{
	17, 23, 31, 59, 60, 77, 90, 99, 110, 123, 139, 141, 155, 188, 207, 219, 222, 237, 247, 252, 266, 286, 303, 344, 353, 366, 377, 393, 397, 455, 482, 946, 1221, 1347, 1713,
	3536, 3748, 5441, 5523, 5553, 5832, 5906, 20306, 20851, 1000056, 1005680, 700003587,
}

// failedMixed has those that have failed only in TestMixed.
var failedMixed = []uint64{48, 490, 608, 1361, 1408}

func TestEverySeedThatOnceFailed(t *testing.T) {
	for kind, play := range map[string]func(uint64, int, io.Writer) *World{"TestSeeds": Run, "TestForks": RunForking, "TestMirrors": RunMirrored, "TestCopies": RunCopying, "TestClones": RunCloning, "TestMixed": RunMixed} {
		seeds := onceFailed
		if own, has := map[string][]uint64{"TestClones": failedWithClones, "TestMixed": failedMixed}[kind]; has {
			seeds = own
		}
		for _, seed := range seeds {
			t.Run(kind+"/"+strconv.FormatUint(seed, 10), func(t *testing.T) {
				t.Parallel()
				if err := play(seed, 0, nil).Err(); err != nil {
					t.Error(err)
				}
			})
		}
	}
}
