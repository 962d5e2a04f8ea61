# The window on separate machines, after steps 1 to 3

## Question

One machine has shown that fewer rounds of the store shorten a window. It cannot show what 400 storage servers, a real link and separate
caches add. [Before](window-before-0.4.md), the lab workload had a p99 age of 119 s there. What is it now, which phase limits it, and
does it catch up after an outage? The layout is that of the earlier run, so that the two compare.
