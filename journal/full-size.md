# The main job at full size

## Questions

With 22 groups and two hot accounts, `full_size.toml` refuses trades for about 10 s at a time while three of four cores are idle.
Thirty-five processes on one host do not show this, and one host cannot offer 180,000 trades/s to 110 servers. So only separate machines can answer:

1. Is each region's one evaluator thread the cause of the refusals, and what starts an episode?
2. Where does the time go: in a typical trade, in the slowest ones, and on each server's cores?
