//! Reads a Parquet row group by its columns, a batch of rows at a time.
//!
//! The row reader of `parquet` builds a tree for each row, which takes ten times as long.

use std::ops::Range;

use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{ByteArray, DataType};
use parquet::errors::Result;
use parquet::file::reader::RowGroupReader;
use parquet::schema::types::ColumnDescPtr;
use serde_json::Value;

const BATCH_ROWS: usize = 1024;

pub enum Cell {
    Null,
    Bool(bool),
    Number(i64),
    Text(ByteArray),
}

impl Cell {
    pub fn text(&self) -> Option<&str> {
        if let Cell::Text(it) = self { it.as_utf8().ok() } else { None }
    }

    fn value(&self) -> Value {
        match *self {
            Cell::Bool(it) => it.into(),
            Cell::Number(it) => it.into(),
            _ => self.text().map(|it| it.replace('\0', " ")).into(),
        }
    }
}

/// A column of plain values or of lists, with its present batch.
pub struct Column {
    reader: ColumnReader,
    schema: ColumnDescPtr,
    cells: Vec<Cell>,
    /// Each row's cells.
    rows: Vec<Range<usize>>,
}

impl Column {
    pub fn open(group: &dyn RowGroupReader, name: &str) -> Result<Option<Self>> {
        let mut all = group.metadata().schema_descr().columns().iter().enumerate();
        let Some((index, schema)) = all.find(|it| it.1.path().parts()[0] == name) else {
            return Ok(None);
        };
        let (reader, schema) = (group.get_column_reader(index)?, schema.clone());
        Ok(Some(Self { reader, schema, cells: Vec::new(), rows: Vec::new() }))
    }

    pub fn name(&self) -> &str {
        &self.schema.path().parts()[0]
    }

    /// Moves on to the next batch, and says how many rows that has.
    pub fn advance(&mut self) -> Result<usize> {
        let batch = (&*self.schema, &mut self.cells, &mut self.rows);
        let whole = |it: f64| if it.is_finite() { Cell::Number(it as i64) } else { Cell::Null };
        match &mut self.reader {
            ColumnReader::BoolColumnReader(it) => fill(it, batch, Cell::Bool),
            ColumnReader::Int32ColumnReader(it) => fill(it, batch, |it| Cell::Number(it.into())),
            ColumnReader::Int64ColumnReader(it) => fill(it, batch, Cell::Number),
            ColumnReader::DoubleColumnReader(it) => fill(it, batch, whole),
            ColumnReader::ByteArrayColumnReader(it) => fill(it, batch, Cell::Text),
            ColumnReader::Int96ColumnReader(it) => fill(it, batch, |_| Cell::Null),
            ColumnReader::FloatColumnReader(it) => fill(it, batch, |_| Cell::Null),
            ColumnReader::FixedLenByteArrayColumnReader(it) => fill(it, batch, |_| Cell::Null),
        }?;
        Ok(self.rows.len())
    }

    pub fn cell(&self, row: usize) -> &Cell {
        self.cells[self.rows[row].clone()].first().unwrap_or(&Cell::Null)
    }

    pub fn value(&self, row: usize) -> Value {
        if self.schema.max_rep_level() == 0 {
            return self.cell(row).value();
        }
        // The lists that are read are of text, and go by position.
        let text = |it: &Cell| Value::from(it.value().as_str().unwrap_or(""));
        self.cells[self.rows[row].clone()].iter().map(text).collect()
    }

    /// Two rows append the same only if they have the same value.
    pub fn append_to(&self, row: usize, key: &mut Vec<u8>) {
        for cell in &self.cells[self.rows[row].clone()] {
            match cell {
                Cell::Null => key.push(1),
                Cell::Bool(it) => key.push(2 + u8::from(*it)),
                Cell::Number(it) => {
                    key.push(4);
                    key.extend(it.to_le_bytes());
                }
                Cell::Text(it) => {
                    key.push(5);
                    key.extend((it.len() as u32).to_le_bytes());
                    key.extend(it.data());
                }
            }
        }
        key.push(0);
    }
}

type Batch<'a> =
    (&'a parquet::schema::types::ColumnDescriptor, &'a mut Vec<Cell>, &'a mut Vec<Range<usize>>);

fn fill<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    (schema, cells, rows): Batch,
    cell: impl Fn(T::T) -> Cell,
) -> Result<()> {
    let (mut defined, mut repeated, mut values) = (Vec::new(), Vec::new(), Vec::new());
    let (.., levels) =
        reader.read_records(BATCH_ROWS, Some(&mut defined), Some(&mut repeated), &mut values)?;
    let mut values = values.into_iter().map(cell);
    cells.clear();
    rows.clear();
    // A column that is required has neither sort of level.
    for index in 0..levels {
        if rows.is_empty() || repeated.get(index).is_none_or(|it| *it == 0) {
            rows.push(cells.len()..cells.len());
        }
        match defined.get(index).copied().unwrap_or(0) {
            level if level == schema.max_def_level() => cells.extend(values.next()),
            level if level >= schema.repeated_ancestor_def_level() => cells.push(Cell::Null),
            // The list is empty or null.
            _ => {}
        }
        rows.last_mut().expect("one has been begun").end = cells.len();
    }
    Ok(())
}
