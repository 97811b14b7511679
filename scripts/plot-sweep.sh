#!/usr/bin/env bash
# Plots wait against rate. It needs jq and gnuplot.
#
#   hopcheck bench --job sweep --json | scripts/plot-sweep.sh > wait-by-rate.svg
set -euo pipefail

# An endless wait has no point.
points=$(jq -r '.wave // empty | [.rate / 1000, .all.p50_ms, .all.p99_ms, .broad.max_ms]
  | map(. // "NaN") | @tsv')

gnuplot <<EOF
\$points << END
$points
END
set terminal svg size 720,400 font "sans,13" background "white"
set xlabel "thousands of changes a second"
set ylabel "wait (ms)"
set logscale xy
set grid
set key top left reverse Left
plot \$points using 1:4:xtic(sprintf("%.0f", \$1)) with linespoints linewidth 2 title "longest broad change", \
  \$points using 1:3 with linespoints linewidth 2 title "p99", \
  \$points using 1:2 with linespoints linewidth 2 title "median", \
  100 dashtype 2 linecolor "gray40" title "100 ms"
EOF
