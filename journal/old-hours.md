# Old hours that serve short windows too

## The problem

[Regrouping by place](thirty-days.md#long-windows) made long windows cheap, and short ones over old readings 2 to 30 times dearer than in 0.3.1.
History must be no slower than it was, at about 10 bytes a reading.
