# A reload left a shorter retention in force

**Found by** following an operator who shortens `[retention]`, runs `prune --save-retention`, regrets it, restores the file and reloads.

**Cause.** A receiver recorded its retention only when its maintenance tasks began, and a reload restarted those only for changed settings. The receiver had
run with the longer setting throughout, so `reload` printed `unchanged` and `check` found nothing. Pruning continued by the shorter policy until a restart.

**Fix.** Each reload extends the recorded policy. `check` warns while that is shorter than the file's.

**Test.** `test_reload_of_the_former_file_undoes_a_saved_shorter_retention` in `tests/test_reload.py`.
