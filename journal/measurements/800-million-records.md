# An outage of 800 million records

## Question

One machine catches up with 100 million records in 27 s, without load. The lab's six-hour outage has 800 million, which one machine can neither hold nor generate in time.
Among 200 million files on separate machines, with three quarters of them folded, a continuing load and one kill of the coordinator: when is a point complete, and when is the age as usual again?
