//go:build !amd64 || purego

package rowset

func andByVectors(_, _ Set) int               { return 0 }
func orByVectors(_, _ Set) int                { return 0 }
func andNotByVectors(_, _ Set) int            { return 0 }
func orShiftedByVectors(_, _ Set, _ uint) int { return 0 }
func fillByVectors(Set) int                   { return 0 }
func zerosByVectors(Set) int                  { return 0 }
func countByVectors(Set) (done, count int)    { return 0, 0 }
