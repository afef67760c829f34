package sample

import "testing"

func computeSum(a, b int) int { return a + b }

func TestSum(t *testing.T) {
	if sum := computeSum(2, 3); sum != 5 {
		t.Fatalf("sum is %d", sum)
	}
}
