# The manual's auction recorded no winner

**Found by** a model-run test that followed the manual.

**Symptom.** After bids of 20 and 30 by one bidder and 50 by another, both had 50 in escrow and the price was 50, so the settlement could not tell who had won.

**Cause.** The printed bid stored only the price, unlike `examples/exchange`, to which the page refers.

**Fix.** The bid stores the price and the bidder, as the example does. The test of `examples/exchange` covers that form.
