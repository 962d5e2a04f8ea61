# The window on separate machines, after steps 4 to 6

## Question

[After step 3](window-on-separate-machines.md), a barrier over 400 storage servers took 125 to 170 ms, which alone rules out an age of 10 s. One machine
cannot show what is left of it, because 400 servers there share the cores of everything else. How long is a barrier now, and which phase then limits the window?
